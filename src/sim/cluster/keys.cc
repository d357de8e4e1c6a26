#include "sim/cluster/keys.h"

namespace pagelend::sim {

PageIndex Keys::next() {
  constexpr uint64_t kScatteringPrime = 2654435761;
  const uint64_t pages = pattern_.pages;
  switch (pattern_.shape) {
    case Pattern::Shape::uniform:
      break;
    case Pattern::Shape::uneven: {
      const double u = static_cast<double>(draw()) * 0x1p-53;
      const auto rank = static_cast<uint64_t>(static_cast<double>(pages) * u * u * u * u * u);
      return static_cast<PageIndex>(rank * kScatteringPrime % pages);
    }
    case Pattern::Shape::loop:
      return static_cast<PageIndex>(step_++ % pages);
    case Pattern::Shape::scan: {
      const uint64_t hot = (pages + 3) / 4;
      if (draw() % 4 != 0 || hot == pages) return static_cast<PageIndex>(draw() % hot);
      return static_cast<PageIndex>(hot + step_++ % (pages - hot));
    }
    case Pattern::Shape::trace:
      return (*pattern_.trace)[step_++ % pattern_.trace->size()];
  }
  return static_cast<PageIndex>(draw() % pages);
}

}  // namespace pagelend::sim
