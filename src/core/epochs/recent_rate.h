#pragma once

#include <algorithm>
#include <cmath>

#include "core/base/types.h"

namespace pagelend {

/// Events a second over the last two epochs or so, however often it is updated.
class RecentRate {
 public:
  /// `events` have happened in the time that has `passed` since the last call.
  void update(uint64_t events, Duration passed, Duration epoch) {
    const double seconds = 1.0 * std::max<Duration>(passed, 1ms) / 1s;
    const double kept = std::exp(-0.5 * passed / epoch);
    rate_ = kept * rate_ + (1 - kept) * static_cast<double>(events) / seconds;
  }
  double a_second() const { return rate_; }

 private:
  double rate_ = 0;
};

}  // namespace pagelend
