#pragma once

#include <algorithm>
#include <bit>

#include "core/owner/backing.h"

namespace pagelend {

/// The pages of one write: 1 MiB, or less on a small node. Four batches, three being written and
/// one filling, fit in the sixteenth of memory that may be in transit.
inline PageIndex batch_pages(const Memory& memory) {
  return static_cast<PageIndex>(
      std::bit_floor(std::clamp<size_t>(memory.limit() / 64, 1, Backing::kMaxReadPages)));
}

}  // namespace pagelend
