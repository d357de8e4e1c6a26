#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace pagelend::pager {

/// Learns how long after its fault a thread should be woken, so that it is running just after its
/// page has been installed. A sleeping core takes 20 to 40 µs to get there, and can do so while the
/// page is on its way. A thread that comes too soon only faults again.
class EarlyWake {
 public:
  Duration delay() const { return delay_; }
  /// Call it for each wake-up that is planned, and `too_soon` as well if the thread faults again.
  void planned() { delay_ = std::max(delay_ - kStep, 0ns); }
  void too_soon() { delay_ = std::min(delay_ + kOneTooSoonIn * kStep, kLongest); }

 private:
  static constexpr Duration kStep = 250ns;
  /// The delay settles where one wake-up in this many is too soon.
  static constexpr int kOneTooSoonIn = 8;
  static constexpr Duration kLongest = 400us;

  Duration delay_ = kLongest;
};

}  // namespace pagelend::pager
