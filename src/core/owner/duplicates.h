#pragma once

#include <deque>
#include <vector>

#include "core/base/timers.h"

namespace pagelend {

/// The runs of a set in which a resident page may still have its copy on a lender. Finding the
/// copies costs in proportion to the fetches that left them, however large the set is.
class Duplicates {
 public:
  /// `release` frees the page's copy if it is a duplicate.
  Duplicates(Timers& timers, std::function<void(PageIndex)> release)
      : timers_(timers), release_(std::move(release)) {}

  void suspect(PageIndex index);
  /// Looks at every suspect, in slices so that faults hardly wait.
  void sweep();
  /// Looks at a page that has just been fetched after `delay`, or once `most` others have followed.
  /// Replacement prefers such pages as victims, and their copies then save a push.
  void spare(PageIndex index, size_t most, Duration delay);
  /// The page may be about to leave without its bytes, so its copy outlasts the next look.
  void count_on(PageIndex index);
  void has_left(PageIndex index) { take_mark(index); }

 private:
  bool take_mark(PageIndex index);
  void look_at(PageIndex index) { take_mark(index) ? suspect(index) : release_(index); }
  void sweep_some();
  void end_oldest();
  void end_overdue();

  Timers& timers_;
  std::function<void(PageIndex)> release_;
  std::deque<PageIndex> runs_;
  std::vector<bool> listed_;
  std::vector<bool> counted_on_;
  size_t unswept_ = 0;
  Timer timer_{timers_, [this] { sweep_some(); }};
  std::deque<std::pair<Time, PageIndex>> spared_;
  Timer overdue_{timers_, [this] { end_overdue(); }};
};

}  // namespace pagelend
