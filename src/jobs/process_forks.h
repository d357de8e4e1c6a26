#pragma once

#include "heap/limits/fork_flush.h"
#include "heap/limits/fork_room.h"
#include "jobs/fork_advice.h"
#include "jobs/fork_latch.h"

namespace pagelend::pager {

/// One process's part in forks. As a parent it makes room, and is held by its latch. As a child it
/// learns what the parent's advice has kept from it.
class ProcessForks {
 public:
  /// `fork_pages` is as in ForkRoom, and `record` is the process's.
  ProcessForks(EventLoop& loop, BlockingCalls blocking, Quota& quota, FixedPages& fork_pages,
               JobStatus& status, InheritedLatches& inherited, AddressSpace& space,
               Userfault& userfault, ProcessMemory& memory, Paging& paging, kept::Process& record);

  ForkFlush& flush() { return flush_; }
  ForkRoom& room() { return room_; }

  /// The arguments are as in ForkLatch, and it throws as that does. Only the first call counts.
  ForkLatch& add_latch(const ProcessHandle& process, Userfault latch);
  /// Negative unless the process has an agent that has sent its latch.
  int latch_fd() const { return latch_ ? latch_->fd() : -1; }
  /// Gives a copy of it to InheritedLatches, for when the agent has gone.
  void pass_latch_on();
  void drop_latch() { latch_.reset(); }

  /// These follow their namesakes in Paging::Listener.
  void admit_event(const KernelMessage& event);
  void events_read();
  void admit_call();
  bool has_one_thread() const { return latch_ && latch_->has_one_thread(); }

  /// These answer the agent's calls `fork`, `announce` and `on_fork`.
  void prepare();
  void announce(Range range);
  void answer_between_forks(int64_t result);

  /// No fork of this process returns until the last copy of the result has gone.
  std::shared_ptr<void> pause() { return latch_ ? latch_->keep_closed() : nullptr; }
  /// For a child, whose tables have been copied. `parent` is null if that has gone. Its mappings
  /// are read only if the child's memory `is_paged`.
  void inspect(ProcessForks* parent, bool is_paged);
  /// The same for a fork that an earlier daemon had not followed to the end.
  void resume(ProcessForks* parent, bool is_paged);
  /// False if this child's pages are unknown. It has then ended the job.
  bool require_known_pages();

 private:
  void follow(const std::shared_ptr<void>& pause, const std::vector<KernelMapping>& parents,
              const ForkDoubts& doubts);

  EventLoop& loop_;
  BlockingCalls blocking_;
  JobStatus& status_;
  InheritedLatches& inherited_;
  AddressSpace& space_;
  Userfault& userfault_;
  ProcessMemory& memory_;
  Paging& paging_;
  kept::Process& record_;
  ForkAdvice advice_;
  ForkFlush flush_;
  ForkRoom room_;
  std::optional<ForkLatch> latch_;
  /// A shard may read a fork's last event, and the latch its own, before the loop has heard of it.
  std::shared_ptr<void> mid_fork_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
