#include "core/base/tuning.h"

namespace pagelend {

size_t Tuning::eviction_batch(double pace) const {
  // Below this pace, the least batch keeps up on any node.
  constexpr double kSlow = 20'000;
  constexpr double kBatchesASecond = 60;
  return std::clamp(static_cast<size_t>(std::max(pace - kSlow, 0.0) / kBatchesASecond),
                    part(256, 1, 1024), part(96, 1, 2048));
}

}  // namespace pagelend
