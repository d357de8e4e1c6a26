#pragma once

#include "sim/cluster/node.h"
#include "sim/paging/paged_process.h"
#include "sim/paging/program.h"
#include "sim/paging/shard_threads.h"
#include "sim/trials/chaos.h"

namespace pagelend::sim {

/// A node that runs the pager's classes, with the parts of them that its jobs share.
struct PagingNode : Node {
  using Node::Node;

  Slicer slicer{host.context().timers, 0ns};
  pager::TableBudget tables{cache.memory, cache.resident};
  pager::FixedPages parked_pages{cache.resident};
  pager::FixedPages fork_pages{cache.resident};
  Patches::Pool patches{[this](ptrdiff_t pages) { cache.resident.add_fixed(pages); }};
  PagingCounters counters;
  std::optional<ShardThreads> shards;
};

/// A model job on a fake kernel, paged by the daemon's own classes.
class PagedJob final : Program::Job, pager::Slots::Reads {
 public:
  struct Options {
    Habits habits;
    Pace pace;
    /// As in FakeMemory.
    double queued_installs = 0;
    /// In pages. Zero for none.
    size_t cap = 0;
    job::Stripes stripes;
    /// As in pager::ShardHost.
    bool forces_shards = false;
  };

  /// Starts the first process. Call it in one of the node's turns.
  PagedJob(PagingNode& node, const Options& options, Narrate narrate);
  PagedJob(const PagedJob&) = delete;
  PagedJob& operator=(const PagedJob&) = delete;
  ~PagedJob() override;

  bool is_over() const {
    return reaper_.empty() && std::ranges::all_of(guests_, &Guest::has_ended);
  }
  /// Why the daemon has ended it, or empty.
  const std::string& failure() const { return failure_; }
  pager::Quota& quota() { return quota_; }

  /// Incomplete pages aside, the frames that its processes hold, if they could be more than
  /// `os_pages`. Otherwise fewer.
  size_t count_frames_beyond(size_t os_pages);
  /// Says where a process has a half of a page that the daemon takes for wholly absent, if one has.
  std::string find_unmarked_half();
  /// A process has been stopped, and the daemon has not yet charged all of its pages again.
  bool has_uncounted_pages() const;
  /// Says which step has lasted since `time`, if one has.
  std::string stalled_since(Duration time) const;
  /// As in FakeUserfault.
  bool has_forgotten_thread(Duration passed);

  /// These three strike a process at random. `guess` does what run-ahead may, in a turn of the
  /// node.
  void interrupt();
  void guess();
  void stop_for(Duration time);

 private:
  /// One process, as the kernel, the program and the daemon have it.
  struct Guest {
    Guest(PagedJob& job, int number);

    FakeProcess process;
    FakeAgent agent;
    FakeMemory memory;
    Program program;
    std::unique_ptr<PagedProcess> paged;
    bool has_ended = false;
    bool was_stopped = false;
    uintptr_t looked_until = UINTPTR_MAX;
    /// Keeps the agent's messages in order.
    Duration last_message{};
  };

  bool admit_fork() override;
  Program& add_process() override;
  void exited(int number) override;
  bool starts_pages_halfway(uintptr_t /*address*/) const override { return false; }
  void stored(uintptr_t address, pager::Slots::Slot slot, Bytes page) override;
  PagedProcess* page(int userfaultfd);
  void send(int number, std::function<void(Guest&)> message);
  void fail(const std::string& reason);
  Guest& draw_guest();

  PagingNode& node_;
  World& world_;
  Options options_;
  Narrate narrate_;
  std::string failure_;
  pager::JobStatus status_;
  pager::Quota quota_;
  Scratch scratch_;
  pager::TableBudget::Account tables_;
  Patches patches_;
  pager::Twins twins_;
  pager::Slots slots_{node_.slicer.timers(), quota_.limit(), scratch_, patches_, twins_};
  pager::SpaceReaper reaper_;
  size_t frames_in_use_ = 0;
  uint64_t stored_pages_ = 0;
  size_t forks_ = 0;
  size_t running_ = 1;
  std::deque<Guest> guests_;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
