#pragma once

#include <algorithm>

#include "core/owner/congestion.h"

namespace pagelend {

/// Bounds the pages in flight so that they queue for little longer than kQueueing. Faults share the
/// link with them, and must not mistake a queue for a death.
class Window {
 public:
  /// It grows past kUsual only while pages hardly queue, which is on a link that is fast or long.
  explicit Window(Congestion& congestion, size_t largest = kUsual)
      : congestion_(congestion), largest_(largest) {}

  bool open() const { return in_flight_ < size_ && congestion_.has_room(); }
  /// Whether it has room for these pages, or for enough of them to be worth a message.
  bool wide_open(size_t pages) const { return in_flight_ + std::min(pages, size_ / 4) <= size_; }
  /// Whether it has room for a page that would otherwise need a message of its own.
  bool ajar() const { return in_flight_ < size_ + size_ / 4 && congestion_.has_room(); }
  size_t room() const { return std::min(size_ - std::min(size_, in_flight_), congestion_.room()); }
  void sent(size_t pages) {
    in_flight_ += pages;
    congestion_.sent(pages);
  }
  void finished(size_t pages) {
    in_flight_ -= pages;
    congestion_.finished(pages);
  }

  /// Pages were answered after `delay` more than the path's shortest round trip.
  void answered(size_t pages, Duration delay);
  /// A page is asked for again, so its answer will not be timed.
  void late() { size_ -= size_ > kUsual ? 1 : 0; }

 private:
  static constexpr Duration kQueueing = 2ms;
  static constexpr Duration kHardlyQueueing = 700us;
  static constexpr Duration kLongPath = 1ms;
  static constexpr size_t kSmallest = 16;
  static constexpr size_t kUsual = 128;

  Congestion& congestion_;
  size_t largest_;
  size_t size_ = 2 * kSmallest;
  size_t in_flight_ = 0;
  size_t quick_answers_ = 0;
};

}  // namespace pagelend
