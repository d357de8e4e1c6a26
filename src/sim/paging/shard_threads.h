#pragma once

#include "heap/shards/shard_host.h"
#include "sim/paging/threads.h"
#include "sim/world/host.h"

namespace pagelend::sim {

/// Drives a node's real shards, as pager::ShardThreads does. Their links ask the simulated lenders.
class ShardThreads {
 public:
  ShardThreads(Host& host, Pace pace);
  ShardThreads(const ShardThreads&) = delete;
  ShardThreads& operator=(const ShardThreads&) = delete;
  ~ShardThreads();

  /// As in pager::ShardHost.
  std::unique_ptr<pager::ShardDriver> hire(std::shared_ptr<pager::ShardCommons> commons,
                                           std::function<void()> rung);
  /// As in Threads.
  void overlap() { threads_.overlap(); }
  /// Whether one has lost its core in a step.
  bool has_paused() const;
  bool empty() const { return hired_.empty(); }
  /// No shard runs again. Call it before a process goes that one may be using.
  void finish_steps();

 private:
  class Thread;
  class Driver;

  Host& host_;
  Pace pace_;
  Threads threads_;
  /// By the boot ids from which their links ask.
  std::map<BootId, std::unique_ptr<Thread>> hired_;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
