#pragma once

#include "core/base/ages.h"
#include "core/epochs/admission.h"

namespace pagelend {

/// A number of pages in 16 bits: exact below 2,048, and rounded down by under 0.1% above.
class Amount {
 public:
  Amount() = default;
  explicit Amount(uint64_t pages) {
    constexpr uint64_t kMost = uint64_t{kMantissaMask} << 31U;
    pages = std::min(pages, kMost);
    const auto shift = static_cast<unsigned>(std::bit_width(pages >> kMantissaBits));
    bits_ = static_cast<uint16_t>(shift << kMantissaBits | pages >> shift);
  }

  uint64_t pages() const { return uint64_t{bits_ & kMantissaMask} << (bits_ >> kMantissaBits); }
  static auto fields(auto& self) { return std::tie(self.bits_); }

 private:
  static constexpr unsigned kMantissaBits = 11;
  static constexpr unsigned kMantissaMask = (1U << kMantissaBits) - 1;
  uint16_t bits_ = 0;
};

/// The room that a lender with this many hosted pages leaves out of its weight. It holds the places
/// that evictors have freed and are about to fill again, and what shares of a stale room bring.
size_t slack_for(size_t hosted);

/// An AgeHistogram as it travels.
struct PackedAges {
  std::array<Amount, kAgeBuckets> pages;

  static PackedAges of(const AgeHistogram& ages);
  AgeHistogram unpack() const;
  static auto fields(auto& self) { return std::tie(self.pages); }
};

/// What some nodes have and want. Summaries add up, so they merge in a tree.
struct Summary {
  uint32_t nodes = 0;
  /// Pages on offer that hold nothing.
  uint64_t free = 0;
  /// Free pages that are expected to stay idle, and those that own demand has just left or is
  /// expected to take. The latter are on offer only in a shortage.
  uint64_t lasting = 0;
  uint64_t passing = 0;
  /// Pages on offer that hold something: hosted pages, and own pages that seem idle.
  PackedAges held;
  /// Evictions an epoch that want more lent memory than their owners free, by the victim's age.
  PackedAges demand;
  /// Fetches of hosted pages in an hour, by the age that the page had reached.
  PackedAges fetched;
  /// Pages that only a disk has, by the age of their set's need: see Relief.
  PackedAges needs;
  std::vector<StarvedJobs> starved;
  Rank oldest_running = kLastRank;
  std::vector<UserJobs> users;
  /// The most of `free` that is on one node which borrows, and so is of no use to that node. It
  /// travels at the end of the Report.
  uint64_t borrowers_own = 0;

  /// What every borrower finds free on other nodes.
  uint64_t free_for_all() const { return free - std::min(free, borrowers_own); }
  /// All memory that is on offer.
  uint64_t pool() const { return free + held.unpack().total(); }
  Summary& operator+=(const Summary& other);
  static auto fields(auto& self) {
    return std::tie(self.nodes, self.free, self.lasting, self.passing, self.held, self.demand,
                    self.fetched, self.needs, self.starved, self.oldest_running, self.users);
  }
};

/// All idle memory counts as taken once less than this part of the pool is free. Until then no page
/// is displaced: demand comes in bursts, so the last epoch's is no proof that memory will run out.
inline constexpr uint64_t kStillFree = 32;

/// The age that divides the cluster's pages for an epoch: victims below it are placed, in free
/// memory or in place of pages at or above it. kAgeBuckets if free memory is enough.
Age choose_cutoff(const Summary& cluster, Duration epoch);

}  // namespace pagelend
