#pragma once

#include "core/base/ages.h"

namespace pagelend {

/// Counts this node's evictions that want a lender, to predict those of the next epoch.
class Demand {
 public:
  Demand(Time now, Duration epoch) : epoch_(epoch), since_(now) {}

  /// Age 0 stands for a page whose age was not looked up.
  void wanted(Age age) {
    if (age != 0) usual_age_ = std::min<Age>(age, kAgeBuckets - 1);
    ++wanted_.pages.at(usual_age_);
  }
  void freed(size_t pages) { freed_ += pages; }

  /// The pages an epoch that were wanted beyond those freed, since the last call.
  AgeHistogram take(Time now);

 private:
  Duration epoch_;
  Time since_;
  Age usual_age_ = 0;
  AgeHistogram wanted_;
  uint64_t freed_ = 0;
};

}  // namespace pagelend
