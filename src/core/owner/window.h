#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace pagelend {

/// Bounds the pages in flight so that they queue for little longer than kQueueing. Faults share the
/// link with them, and must not mistake a queue for a death.
class Window {
 public:
  bool open() const { return in_flight_ < size_; }
  /// Whether it has room for these pages, or for enough of them to be worth a message.
  bool wide_open(size_t pages) const { return in_flight_ + std::min(pages, size_ / 4) <= size_; }
  /// Whether it has room for a page that would otherwise need a message of its own.
  bool ajar() const { return in_flight_ < size_ + size_ / 4; }
  void sent(size_t pages) { in_flight_ += pages; }
  void finished(size_t pages) { in_flight_ -= pages; }

  /// Pages were answered after `delay` more than the path's shortest round trip.
  void answered(size_t pages, Duration delay) {
    const size_t step = (pages + 1) / 2;
    size_ = std::clamp(delay < kQueueing ? size_ + step : size_ - step, kSmallest, kLargest);
  }

 private:
  static constexpr Duration kQueueing = 2ms;
  static constexpr size_t kSmallest = 16;
  static constexpr size_t kLargest = 128;

  size_t size_ = 2 * kSmallest;
  size_t in_flight_ = 0;
};

}  // namespace pagelend
