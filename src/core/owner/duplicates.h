#pragma once

#include <deque>
#include <vector>

#include "core/base/timers.h"

namespace pagelend {

/// The runs of a set in which a resident page may still have its copy on a lender. Finding the
/// copies costs in proportion to the fetches that left them, however large the set is.
class Duplicates {
 public:
  /// `look_at` frees the page's copy if it is a duplicate.
  Duplicates(Timers& timers, std::function<void(PageIndex)> look_at)
      : look_at_(std::move(look_at)), timer_(timers, [this] { sweep_some(); }) {}

  void suspect(PageIndex index);
  /// Looks at every suspect, in slices so that faults hardly wait.
  void sweep();

 private:
  void sweep_some();

  std::function<void(PageIndex)> look_at_;
  std::deque<PageIndex> runs_;
  std::vector<bool> listed_;
  size_t unswept_ = 0;
  Timer timer_;
};

}  // namespace pagelend
