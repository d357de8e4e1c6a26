#pragma once

#include "core/base/types.h"

namespace pagelend::lines {

/// Decides when a process's loads are patched, and when that has not paid. It does no I/O.
class Trial {
 public:
  /// What happened since the last review.
  struct Activity {
    /// Threads had to wait for a page that was no part of a stream.
    uint64_t stalls = 0;
    /// Pages that the process began to fetch, but for those promoted from lines.
    uint64_t pages = 0;
    /// Lines that were used, and would each have been a fault.
    uint64_t lines = 0;
    uint64_t line_waits = 0;
    /// How many threads of all the node's processes often stall.
    uint64_t node_threads = 0;
    /// These are of its whole job.
    uint64_t remote_pages = 0;
    uint64_t disk_pages = 0;
    uint64_t borrowable_pages = 0;
    uint64_t scouted_pages = 0;
    uint64_t written_pages = 0;
    /// Pages fill free memory, which says nothing against lines.
    bool has_room = false;
  };
  enum class Step : uint8_t { wait, survey, end };

  static constexpr Duration kReviewInterval = 25ms;
  /// Loads are first patched only if they account for this much of the waiting.
  static constexpr double kLeastShare = 0.6;

  Step review(Time now, const Activity& activity, bool has_patches);
  /// A survey has found nothing. Each time, the next is later.
  void rest(Time now);
  /// More loads have been patched. Those that read the same lines next show only now.
  void patched(Time now);
  /// The patches have been taken out. Each time, the next try is later.
  void ended(Time now);
  bool has_paid() const { return has_paid_; }

  /// Loads are patched however few pages they miss, and stay so for as long as they read lines.
  bool insists = false;

 private:
  static constexpr Duration kFirstRest = 50ms;
  static constexpr Duration kFirstRestAfterEnd = 1s;

  /// Follows the pace without patches. True once it is known, and high enough to try them.
  bool time_pace(uint64_t scattered, const Activity& activity);
  /// False once the patches have failed too often in a row.
  bool judge(Time now);
  bool was_busy() const;

  Activity sum_;
  Time since_;
  Time next_survey_;
  Duration rest_ = kFirstRest;
  Duration rest_after_end_ = kFirstRestAfterEnd;
  /// How many scattered pages a review the process got through before it was patched.
  double pace_ = 0;
  double pace_at_end_ = 0;
  double stall_pace_ = 0;
  double node_threads_ = 0;
  /// How many reviews in a row have had many misses.
  uint64_t spell_ = 0;
  /// At some time since the first of the present patches.
  bool has_paid_ = false;
  bool has_been_busy_ = false;
  bool has_ended_busy_ = false;
  double strikes_ = 0;
};

}  // namespace pagelend::lines
