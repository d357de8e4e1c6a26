#include "core/owner/window.h"

namespace pagelend {

void Window::answered(size_t pages, Duration delay) {
  congestion_.answered(pages, delay);
  const size_t step = (pages + 1) / 2;
  const bool grows = delay < (size_ < kUsual ? kQueueing : kHardlyQueueing);
  // A queue on the link delays all answers. The node's own long turns delay only some.
  const size_t gain = size_ < kUsual ? step : 8 * step;
  size_ = std::clamp(grows ? size_ + gain : size_ - step, kSmallest, largest_);
}

}  // namespace pagelend
