#pragma once

#include <cstdint>

namespace pagelend {

/// Pages, since the node started.
struct OwnerCounters {
  uint64_t fetched_local = 0;
  uint64_t fetched_remote = 0;
  uint64_t fetched_disk = 0;
  uint64_t fetched_at_cap = 0;  ///< Of those, by jobs that had all that they may borrow.
  uint64_t wasted_fetches = 0;  ///< The lender did not have the page.
  uint64_t rejected = 0;        ///< What the lender sent failed its check.
  uint64_t asked_again = 0;     ///< A request or its reply was lost or late.
  uint64_t hedged = 0;          ///< Read from disk because the lender was silent or late.
  uint64_t pushed = 0;          ///< Accepted by a lender.
  uint64_t refused = 0;         ///< Refused by a lender, or never answered.
  uint64_t not_placed = 0;      ///< Evicted to the disk only.
  uint64_t dropped = 0;         ///< Given up by their lender.
  uint64_t moved = 0;           ///< Sent back by a lender that needed the memory, and pushed again.
  uint64_t refilled = 0;        ///< Read from disk in bulk, for lenders.
  uint64_t fetched_lines = 0;   ///< Not pages: lines.
  uint64_t lenders_lost = 0;    ///< Not pages: how often a lender was given up on.
};

}  // namespace pagelend
