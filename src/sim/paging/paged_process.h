#pragma once

#include "heap/limits/fork_room.h"
#include "heap/paging/fork_order.h"
#include "heap/paging/paging.h"
#include "heap/paging/space_reaper.h"
#include "heap/prefetch/advice.h"
#include "heap/prefetch/foresight.h"
#include "sim/paging/fake_agent.h"
#include "sim/paging/fake_memory.h"

namespace pagelend::sim {

/// The daemon's side of one simulated process. It wires the pager's own classes to the fakes, as
/// pager::Process wires them to Linux, and stands in for the fork latch.
class PagedProcess final : pager::Paging::Listener, pager::AgentDriver::Thread {
 public:
  /// Gives the daemon's side of the forked process with this main userfaultfd, or null.
  using AddChild = std::function<PagedProcess*(int userfaultfd)>;
  struct Job {
    pager::Quota& quota;
    pager::JobStatus& status;
    pager::FixedPages& fork_pages;
    AddChild add_child;
    pager::ShardHost shards;
  };

  PagedProcess(Host& host, Slicer& slicer, Pace pace, Job job, pager::SpaceReaper::Space space,
               FakeProcess& process, FakeAgent& agent, FakeMemory& memory);
  PagedProcess(const PagedProcess&) = delete;
  PagedProcess& operator=(const PagedProcess&) = delete;
  ~PagedProcess() override;

  /// Begins to read the kernel's messages.
  void start();
  void hear(FakeAgent::Says message);
  pager::Foresight& foresight() { return foresight_; }
  pager::Residency& residency() { return space_->residency(); }
  bool awaits_memory() { return paging_.faults().any_awaits_memory(); }
  /// Whether the tables have caught up with the kernel and with the agent.
  bool is_current();
  /// Gives an empty entry where there is none. A page that a shard is installing is loading.
  /// `near` is the last page that it has found, and speeds a walk up.
  pager::Page entry_at(uintptr_t address, pager::PageRef& near);
  /// It unfolds no table.
  bool is_evicted(uintptr_t address) {
    return !space_->table().is_folded_at(address) && paging_.loader().is_worth_prefetching(address);
  }

 private:
  void set_reading(bool wanted) override;
  void set_current(bool /*current*/) override {}
  bool admit_event(const pager::KernelMessage& event) override;
  void events_read() override;
  bool admit_fault(pager::Fault& /*fault*/) override { return true; }
  bool admit_call(const pager::Call& call) override;
  pager::Changes::MakeChild forked(int userfaultfd) override;
  void vacating(Range /*range*/) override {}
  void carry_out(const pager::Call& call) override;
  bool has_one_thread() override { return process_.running_threads == 1; }
  bool rules_out_raw_growth() override { return process_.refuses_raw_growth; }
  void changes_applied() override {}
  void held_faults_served() override {}
  void unknown_memory(uintptr_t address) override;
  void wrote_to_file(uintptr_t /*address*/) override { PL_CHECK(false); }

  void start_batch(job::Kind kind, size_t first, size_t orders, int file) override;
  void await_move() override { process_.threads.overlap(); }
  void batch_settled() override {}
  bool has_other_work() override { return false; }
  bool is_stopped() const override { return process_.threads.is_stopped(); }
  uint64_t waits() const override { return 0; }

  /// Runs `action` in a turn of the daemon's loop, once that gets to it.
  void later(std::function<void()> action);
  void poll();
  void inherit(PagedProcess& parent);
  std::shared_ptr<void> keep_latch_closed();
  void finish_fork(PagedProcess& child, const std::shared_ptr<pager::ForkDoubts>& doubts);

  Host& host_;
  Pace pace_;
  Job job_;
  pager::SpaceReaper::Space space_;
  FakeProcess& process_;
  FakeAgent& agent_;
  FakeMemory& memory_;
  pager::Paging paging_;
  pager::Advice advice_;
  pager::Foresight foresight_;
  pager::ForkRoom fork_room_;
  pager::ForkOrder fork_order_;
  std::shared_ptr<void> mid_fork_;
  bool is_started_ = false;
  bool is_reading_ = true;
  bool is_polling_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
