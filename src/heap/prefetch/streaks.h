#pragma once

#include <array>

#include "heap/paging/page_table.h"

namespace pagelend::pager {

/// Recognises faults that walk up or down through memory, so that each can be given more than the
/// last.
class Streaks {
 public:
  struct Due {
    size_t pages = 1;
    bool down = false;
  };
  struct Run {
    PageRef first;
    PageRef last;

    Range range() const { return {first.range().start, last.range().end}; }
  };

  /// What to give to a fault on `page`: twice what the fault beside it got.
  Due due(Range page, size_t most) const {
    const auto* streak = std::ranges::find_if(streaks_, Beside{page});
    if (streak == streaks_.end()) return {};
    return {std::min(2 * streak->pages, most), page.end == streak->given.start};
  }

  /// `page` and as many of those that are due with it as lie in its chunk and are `suitable`.
  static Run run_from(PageRef page, Due due, bool (*suitable)(PageRef)) {
    PageRef end = page;
    for (size_t taken = 1; taken < due.pages; ++taken) {
      const PageRef further{end.chunk, due.down ? end.index - 1 : end.index + 1};
      if (further.index >= end.chunk->pages.size() || !suitable(further)) break;
      end = further;
    }
    return due.down ? Run{end, page} : Run{page, end};
  }

  /// `range` was given to a fault that was due `pages`.
  void record(Range range, size_t pages) {
    auto* streak = std::ranges::find_if(streaks_, Beside{range});
    if (streak == streaks_.end()) streak = std::ranges::min_element(streaks_, {}, &Streak::used);
    *streak = {.given = range, .pages = pages, .used = ++faults_ + 4 * pages};
  }

 private:
  struct Streak {
    Range given;
    size_t pages = 0;
    uint64_t used = 0;
  };
  struct Beside {
    bool operator()(const Streak& streak) const {
      return range.start == streak.given.end || range.end == streak.given.start;
    }
    Range range;
  };

  std::array<Streak, 32> streaks_{};
  uint64_t faults_ = 0;
};

}  // namespace pagelend::pager
