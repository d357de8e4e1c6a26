#pragma once

#include <algorithm>
#include <utility>

#include "core/base/types.h"

namespace pagelend {

/// Tells whether some kind of work has lately taken enough of a core to be worth a thread. A burst
/// that is over before a thread could wake is not.
class Strain {
 public:
  /// It is high while the work takes more than this much of a core.
  explicit Strain(int bearable_percent) : bearable_percent_(bearable_percent) {}

  void add(Duration work) { level_ += work; }

  bool is_high(Time now) {
    const Duration passed = std::min<Duration>(now - std::exchange(looked_, now), 1s);
    level_ = std::clamp(level_ - passed * bearable_percent_ / 100, 0ns, kHighest);
    return is_high_ = level_ > (is_high_ ? 0ns : kBurst);
  }

 private:
  static constexpr Duration kBurst = 400us;
  /// So it stays high across a gap of some milliseconds.
  static constexpr Duration kHighest = 2ms;

  int bearable_percent_;
  Duration level_{};
  Time looked_{};
  bool is_high_ = false;
};

}  // namespace pagelend
