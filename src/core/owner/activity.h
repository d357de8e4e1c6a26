#pragma once

#include <algorithm>
#include <utility>

#include "core/memory/sleep.h"

namespace pagelend {

/// Whether a set is using its lenders. A large job that runs well has pages of many minutes there,
/// so by their ages alone, those of a job that has stopped would take hours to stand out.
class Activity {
 public:
  Activity(Time now, Duration epoch) : epoch_(epoch), reviewed_(now), busy_at_(now) {}

  /// A fetch or an eviction.
  void count() { ++traffic_; }

  /// Call it once an epoch. A pause counts as sleep once it has lasted as long as it would take to
  /// read the lent pages again, so a wrong guess costs no more than the wait for it did.
  void review(Time now, size_t lent_pages) {
    const Duration passed = now - std::exchange(reviewed_, now);
    if (std::cmp_greater(std::exchange(traffic_, 0), passed / kIdleBetweenUses)) busy_at_ = now;
    const bool asleep = now - busy_at_ >= std::max(kLeastEpochsAsleep * epoch_,
                                                   static_cast<int64_t>(lent_pages) * kToReadPage);
    if (asleep || (asleep_ && !busy())) slept_at_ = now;
    asleep_ = slept_at_ == now;
  }

  /// As of the last review.
  bool busy() const { return busy_at_ == reviewed_; }
  bool asleep() const { return asleep_; }
  /// Whether some lender may not have heard yet how it is.
  bool slept_lately() const { return slept_at_ >= reviewed_ - kLeastEpochsAsleep * epoch_; }

 private:
  /// That is eight faults a second, with their evictions. They cost 7% of a thread on a hard disk.
  static constexpr Duration kIdleBetweenUses = 64ms;

  Duration epoch_;
  Time reviewed_;
  Time busy_at_;
  Time slept_at_ = Time::min();
  size_t traffic_ = 0;
  bool asleep_ = false;
};

}  // namespace pagelend
