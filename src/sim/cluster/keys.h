#pragma once

#include <memory>
#include <vector>

#include "core/base/types.h"

namespace pagelend::sim {

/// Which of its pages a job uses, and in what order.
struct Pattern {
  enum class Shape : uint8_t {
    uniform,
    /// Zipf's law with an exponent of 0.8, the popular pages scattered.
    uneven,
    /// In order, again and again.
    loop,
    /// Three uses in four are uniform over the first quarter. The others loop over the rest.
    scan,
    /// `trace` from a random place, again and again.
    trace,
  };

  Shape shape = Shape::uniform;
  PageIndex pages = 0;
  std::shared_ptr<const std::vector<PageIndex>> trace;
};

/// The endless sequence of page numbers that a pattern and a seed give.
class Keys {
 public:
  Keys(Pattern pattern, uint64_t seed)
      : pattern_(std::move(pattern)), state_(seed), step_(draw()) {}

  PageIndex next();

 private:
  uint64_t draw() { return mix(state_ += 0x9e3779b97f4a7c15ULL) >> 11U; }

  Pattern pattern_;
  uint64_t state_;
  uint64_t step_;
};

}  // namespace pagelend::sim
