#pragma once

#include "heap/paging/evictor.h"

namespace pagelend::pager {

/// Evicts all pages of a large process that is about to fork, unless room for its child is free.
/// Children that get no agent would otherwise inherit a half of the memory, a quarter and so on,
/// until they had it all. A parent whose earlier children have all ended or called exec keeps its
/// pages: it is likely to be a script that starts one program after another.
class ForkFlush {
 public:
  ForkFlush(Timers& timers, const Quota& quota, const Residency& parent, Evictor& evictor);

  /// Call it for a child that has just been forked.
  void inherit(ForkFlush& parent);

  /// Calls `done` afterwards, perhaps before it returns.
  void run(std::function<void()> done);

 private:
  void go_on();

  Timers& timers_;
  const Quota& quota_;
  const Residency& parent_;
  Evictor& evictor_;
  /// Null before the first fork. Each living child has a copy, as its `siblings_`.
  std::shared_ptr<void> children_;
  std::shared_ptr<void> siblings_;
  /// How many pages are still to be chosen.
  size_t left_ = 0;
  Time give_up_at_;
  std::function<void()> done_;
  Timer go_on_;
};

}  // namespace pagelend::pager
