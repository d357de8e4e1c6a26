#pragma once

#include <array>

#include "pager/userfault.h"

namespace pagelend::pager {

/// Recognises faults that walk up through memory, so that each can be given more than the last.
class Streaks {
 public:
  /// How many pages to give to a fault at `address`: twice what the fault just below it got.
  size_t pages_for(uintptr_t address, size_t most) const {
    const auto* streak = std::ranges::find(streaks_, address, &Streak::next);
    return streak != streaks_.end() ? std::min(2 * streak->pages, most) : 1;
  }

  /// `range` was given to a fault that was due `pages`.
  void record(Range range, size_t pages) {
    auto* streak = std::ranges::find(streaks_, range.start, &Streak::next);
    if (streak == streaks_.end()) streak = std::ranges::min_element(streaks_, {}, &Streak::used);
    *streak = {.next = range.end, .pages = pages, .used = ++faults_ + 4 * pages};
  }

 private:
  struct Streak {
    uintptr_t next = 0;
    size_t pages = 0;
    uint64_t used = 0;
  };

  std::array<Streak, 32> streaks_{};
  uint64_t faults_ = 0;
};

}  // namespace pagelend::pager
