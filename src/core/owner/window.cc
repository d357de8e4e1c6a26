#include "core/owner/window.h"

namespace pagelend {

// A long path leads through tunnels and other tenants' switches, whose delays come and go whatever
// we send. There only the least of the recent delays shows a queue. It shows late, so the window
// grows at half the pace.
void Window::answered(size_t pages, Duration delay) {
  congestion_.answered(pages, delay);
  const bool is_long = congestion_.path >= kLongPath && delay != Duration::max();
  const bool grows = delay < (size_ < kUsual ? kQueueing : kHardlyQueueing);
  if (is_long && (grows ? ++quick_answers_ % 2 == 0 : congestion_.least_delay() < kQueueing))
    return;
  const size_t step = (pages + 1) / 2;
  // A queue on the link delays all answers. The node's own long turns delay only some.
  const size_t gain = size_ < kUsual ? step : 8 * step;
  size_ = std::clamp(grows ? size_ + gain : size_ - step, kSmallest, largest_);
}

}  // namespace pagelend
