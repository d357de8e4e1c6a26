#pragma once

#include "heap/linux/blocking_calls.h"
#include "heap/linux/proc_maps.h"
#include "heap/paging/fork_order.h"
#include "heap/paging/job_status.h"
#include "jobs/inherited_latches.h"

namespace pagelend::pager {

/// Holds a process inside fork until its mappings have been read. No event reports MADV_WIPEONFORK
/// or MADV_DONTFORK, and either side of a fork may change them as soon as it runs.
///
/// A fork waits for each of the process's userfaultfds in turn, in the order of their addresses.
/// The latch is a second one, on a page above the doorbell, whose event is left unread meanwhile.
class ForkLatch {
 public:
  /// `userfault` watches its page already, and `pages` is the process's first userfaultfd. Throws
  /// std::system_error.
  ForkLatch(EventLoop& loop, BlockingCalls blocking, JobStatus& status, ProcessHandle process,
            Userfault userfault, Userfault& pages, InheritedLatches& children);

  int fd() const { return userfault_.fd(); }

  /// It must hear of each of the first userfaultfd's events, and `settle` must follow them.
  ForkOrder& order() { return order_; }
  void settle();
  /// Takes on the doubts that an earlier daemon had under this descriptor, in this job.
  void inherit_doubts(const kept::Estate::Node& job, int32_t latch);

  bool has_one_thread() const;

  /// Call it as soon as the process's first userfaultfd has told of a fork.
  void hold();
  /// Calls `done` later, and then ends one `hold`. It gets no mappings if /proc has none to show.
  /// The doubts are those of ForkOrder.
  using Inspected =
      std::function<void(const std::vector<KernelMapping>&, const ForkDoubts& doubts)>;
  /// Without `reads_mappings` it gets none, and may be called at once.
  void inspect(bool reads_mappings, Inspected done);
  /// No fork returns until the last copy of the result has gone.
  std::shared_ptr<void> keep_closed();
  /// Calls `done` once no fork is held, which may be at once. It replaces an earlier one.
  void when_open(std::function<void()> done);

 private:
  void finish_inspections();
  void end_hold();
  void let_pass();
  void follow_doubts();

  BlockingCalls blocking_;
  JobStatus& status_;
  ProcessHandle process_;
  Userfault userfault_;
  Userfault& pages_;
  InheritedLatches& children_;
  ForkOrder order_;
  /// They wait until no event is on its way, and their doubts are decided.
  std::vector<std::pair<std::shared_ptr<ForkDoubts>, std::function<void()>>> inspected_;
  Timer finish_inspections_;
  size_t held_ = 0;
  std::function<void()> opened_;
  /// What the records say, for the next daemon.
  ForkDoubts kept_doubts_;
  std::vector<kept::Record<kept::ForkDoubt>> records_;
  Watch watch_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
