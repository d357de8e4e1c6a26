#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "heap/paging/fork_doubts.h"

namespace pagelend::pager {

/// The kernel queues a fork's event only after it has unlocked the mappings, so another thread's
/// change can be reported on the wrong side of it. This collects, for each child, the addresses
/// where that may have happened. The node does not know what the child has there.
class ForkOrder {
 public:
  /// The agent's hook is about to change this range, or has finished if it is empty. Any fork that
  /// is reported later copied the memory while that call was under way, so either order is right.
  void announce(Range range) {
    announced_ = range;
    forks_before_announcement_ = unsettled_.size();
  }

  /// These are the events, as they are read.
  void changed(const KernelMessage& event);
  void forked();

  /// No fork has copied the memory and is still to be reported.
  void no_fork_is_late() { recent_.clear(); }
  /// No event at all is on its way.
  void calm();
  bool has_recent() const { return !recent_.empty(); }
  /// The doubts of all forks that have them still, and those that a late one would have.
  ForkDoubts all_doubts() const;
  /// Gives those of an earlier daemon to every fork that is reported before the next calm.
  void inherit(ForkDoubts doubts) { inherited_ = std::move(doubts); }
  /// Whether `no_fork_is_late` or `calm` would make a difference.
  bool is_unsettled() const {
    return !recent_.empty() || !unsettled_.empty() || !inherited_.empty();
  }

  /// Gives the doubts of the oldest fork that has not had them. They are complete after `calm`.
  std::shared_ptr<ForkDoubts> take_doubts();

 private:
  void emptied(const DoubtedRange& doubt);
  void moved(Range from, Range to);

  Range announced_;
  /// So many of `unsettled_` had been reported by then, and so have copied the range unchanged.
  size_t forks_before_announcement_ = 0;
  std::vector<DoubtedRange> recent_;
  ForkDoubts inherited_;
  /// Of all forks, for as long as anybody has them.
  std::vector<std::weak_ptr<ForkDoubts>> given_;
  std::deque<std::shared_ptr<ForkDoubts>> untaken_;
  /// Those of the forks since the last calm.
  std::vector<std::shared_ptr<ForkDoubts>> unsettled_;
};

}  // namespace pagelend::pager
