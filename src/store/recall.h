#pragma once

#include <list>

#include "core/base/lifetime.h"
#include "core/owner/backing.h"
#include "core/owner/page_set.h"

namespace pagelend {

/// Gets stored pages back so that they can be written again. Lenders have most of them, which
/// leaves the disk free for writing. Memory may be waiting for that write, so whatever they do not
/// send at once is read from the disk, in one request.
class Recall {
 public:
  static constexpr Duration kPatience = 5ms;

  /// `precedence` is that of the writes.
  Recall(Timers& timers, Memory& memory, PageSet& pages, Backing& backing,
         std::shared_ptr<const Precedence> precedence)
      : timers_(timers),
        memory_(memory),
        pages_(pages),
        backing_(backing),
        precedence_(std::move(precedence)) {}

  /// `slots` is sorted and spans at most kMaxReadPages. Takes a frame for each without waiting.
  /// Calls `done` once, later, unless this is destroyed first. The pages come in any order, and one
  /// that is forgotten meanwhile comes in any state.
  void start(const std::vector<PageIndex>& slots, Backing::ReadDone done);

 private:
  struct Task {
    Task(Timers& timers, std::function<void()> finish) : timer(timers, std::move(finish)) {}

    std::vector<PageRead> pages;
    size_t unanswered = 0;
    Backing::ReadDone done;
    Timer timer;
  };

  void ask_lender(const std::shared_ptr<Task>& task, size_t which);
  void read_the_rest(Task& task);

  Timers& timers_;
  Memory& memory_;
  PageSet& pages_;
  Backing& backing_;
  std::shared_ptr<const Precedence> precedence_;
  std::list<std::shared_ptr<Task>> tasks_;
  Lifetime lifetime_;
};

}  // namespace pagelend
