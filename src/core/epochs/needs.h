#pragma once

// The cluster's oldest pages give way to pages that are being missed on a disk, whoever owns them.
// Age alone cannot say how old is old enough: a large job that runs well has pages of many minutes,
// and a job that waits for its disk uses its own only seldom. So lenders count at which ages their
// pages are fetched, sets count their misses, and the plan compares the two.

#include <functional>
#include <vector>

#include "core/base/ages.h"
#include "core/epochs/recent_rate.h"

namespace pagelend {

/// A plan's decision on which hosted pages are stale, and for whom. A need's age is the time
/// between two misses in a run of its holes, so the youngest need is the most pressing.
struct Relief {
  /// Hosted pages of at least this age give way.
  Age stale_from = kAgeBuckets;
  /// Needs below this age may displace them in bulk, since there are enough for half their holes.
  Age served_below = 0;
  /// So may needs below this age, if it is their job's turn.
  Age served_in_turn_below = 0;
  /// Needs below this age take no turns, since there are enough stale pages for all of them.
  Age exempt_below = 0;
  /// Nor does a set whose need would be below this age even if all its evicted pages were holes. It
  /// is far more pressing than those that it would wait for.
  Age urgent_below = 0;

  static auto fields(auto& self) {
    return std::tie(self.stale_from, self.served_below, self.served_in_turn_below,
                    self.exempt_below, self.urgent_below);
  }
};

/// `held` is the hosted pages and `fetched` their fetches an hour, both by the pages' age. `needs`
/// is the holes by their need's age, of which the first `free` need no place of another page's.
Relief choose_relief(const AgeHistogram& held, const AgeHistogram& fetched,
                     const AgeHistogram& needs, uint64_t free, Duration epoch);

/// The age from which the oldest pages, about `wanted` of them, are fetched so much less than the
/// others that any victim deserves their place. kAgeBuckets if there are none.
Age choose_unused(const AgeHistogram& held, const AgeHistogram& fetched, uint64_t wanted,
                  Duration epoch);

class Need;

/// One node's part: it reports its sets' needs, and holds the plan's answer.
class Needs {
 public:
  Needs(Time now, Duration epoch) : epoch_(epoch), reported_(now) {}

  AgeHistogram report(Time now);
  void adopt(const Relief& relief) { relief_ = relief; }

 private:
  friend class Need;

  Duration epoch_;
  Time reported_;
  Relief relief_;
  std::vector<Need*> needs_;
};

/// How badly one set, private or shared, lacks places for its holes.
class Need {
 public:
  struct Pages {
    size_t evicted = 0;
    /// Those of them that only the disk has.
    size_t holes = 0;
  };

  /// Without `needs` it is never served.
  Need(Needs* needs, std::function<Pages()> pages);
  Need(const Need&) = delete;
  Need& operator=(const Need&) = delete;
  ~Need();

  /// An evicted page is wanted, wherever it is.
  void fetched() { ++fetches_; }
  /// For a job's set: whether it is admitted.
  void set_in_turn(bool in_turn) { in_turn_ = in_turn; }
  /// A fault has gone to a slow disk.
  void missed() { ++misses_; }
  /// Whether the set may load its holes in place of stale pages.
  bool served() const;
  /// What its loads ask Placement::would_place about: any room, or only free memory.
  Age age_of_loads() const { return served() ? 0 : kAgeBuckets - 1; }
  /// Whether it goes on lending when it is not its turn.
  bool exempt() const;

 private:
  friend class Needs;

  /// Finds the age anew, and gives the holes to report.
  size_t review(Duration passed, Duration epoch);

  Needs* needs_;
  std::function<Pages()> pages_;
  bool in_turn_ = false;
  uint64_t fetches_ = 0;
  uint64_t misses_ = 0;
  RecentRate fetch_rate_;
  RecentRate miss_rate_;
  /// As last reported, or kAgeBuckets if it was not.
  Age age_ = kAgeBuckets;
  /// The same if all its evicted pages were holes.
  Age age_without_places_ = kAgeBuckets;
};

}  // namespace pagelend
