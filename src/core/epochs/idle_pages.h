#pragma once

#include "core/memory/resident_set.h"

namespace pagelend {

/// Finds out which of the pages of a node's volumes are idle. Old is not idle: a page counts only
/// once it is twice as old as any that was used again. Even that can be wrong, and each mistake
/// costs a disk read, so pages are given up one an epoch at first, and faster only while none is
/// missed.
class IdlePages {
 public:
  IdlePages(Timers& timers, ResidentSet& resident);

  /// Call it about once an epoch.
  void review();
  /// The pages that could be given up in this epoch.
  AgeHistogram ages() const;
  /// Evicts up to this many of them that are at least that old, and says how many.
  size_t give_up(size_t pages, Age from);

 private:
  Timers& timers_;
  ResidentSet& resident_;
  Time reviewed_;
  Duration since_review_{};
  AgeHistogram reuse_before_;
  Duration idle_after_;
  double step_ = 1;
};

}  // namespace pagelend
