#pragma once

#include "core/base/types.h"

namespace pagelend {

/// Whether a set with a quick disk had better borrow all the same. Every read of the disk passes
/// the loop, which ends at some 30,000 a second, and shards fetch from lenders without it. So the
/// set tries them once its reads queue, and keeps them for as long as it gets more pages that way.
class ShardChoice {
 public:
  bool prefers_shards() const { return to_beat_ > 0; }

  /// Pages have come from the disk, perhaps later than a shard would have had them.
  void read(size_t pages, bool is_late) {
    period_.read += pages;
    period_.late += is_late ? pages : 0;
  }
  /// Pages have come from lenders, to a shard or the loop.
  void fetched(size_t pages) { period_.fetched += pages; }

  bool is_due(Time now) const;
  /// Ends a period. `may_borrow` says whether lenders have room.
  void review(Time now, bool may_borrow);

 private:
  struct Period {
    Time began;
    size_t read = 0;
    size_t late = 0;
    size_t fetched = 0;
  };

  Period period_;
  /// The pages a second that the disk gave when shards were last preferred to it, or zero.
  double to_beat_ = 0;
  /// The periods in a row that have spoken against the present choice, and the best of their rates.
  int doubts_ = 0;
  double best_rate_ = 0;
  Duration rest_{};
  Time rests_until_{};
};

}  // namespace pagelend
