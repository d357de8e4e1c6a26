#pragma once

#include <algorithm>
#include <cstddef>

namespace pagelend {

/// A sum that rises and falls, and the highest that it has been.
struct Tally {
  void add(ptrdiff_t change) {
    now += static_cast<size_t>(change);
    peak = std::max(peak, now);
  }

  size_t now = 0;
  size_t peak = 0;
};

}  // namespace pagelend
