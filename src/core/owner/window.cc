#include "core/owner/window.h"

namespace pagelend {

// A long path leads through tunnels and other tenants' switches, whose delays come and go whatever
// we send. A real queue delays every answer, and Congestion sees to that.
void Window::answered(size_t pages, Duration delay) {
  congestion_.answered(pages, delay);
  const size_t step = (pages + 1) / 2;
  const Duration path = congestion_.path;
  const bool grows = delay < std::max(size_ < kUsual ? kQueueing : kHardlyQueueing, path);
  // A queue on the link delays all answers. The node's own long turns delay only some.
  const size_t gain = size_ < kUsual ? step : 8 * step;
  const size_t smallest = std::clamp<size_t>(path / kSlowestPage, kSmallest, kUsual);
  size_ = std::clamp(grows ? size_ + gain : size_ - step, smallest, largest_);
}

}  // namespace pagelend
