#pragma once

#include <vector>

#include "sim/world/network.h"
#include "sim/world/scheduler.h"

namespace pagelend::sim {

class Host;

/// One simulated cluster: a clock, a network and the hosts on it. All of it runs on one thread.
///
/// Between runs, a test may call straight into any node's core. The next run takes that as one
/// batch of events on that node.
class World {
 public:
  /// `page_bytes` is what the nodes' Memory uses.
  explicit World(uint64_t seed, size_t page_bytes = kPageBytes);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  Duration now() const { return scheduler.now(); }
  size_t page_bytes() const { return page_bytes_; }

  void run_for(Duration duration);
  /// Stops after the first event that makes `done` true. False if none does within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit);

  /// Null while the node is dead.
  Host* host(NodeIndex node) const { return node < hosts_.size() ? hosts_[node] : nullptr; }

  /// For workloads and faults. The network and each host have their own.
  Random random;
  Scheduler scheduler;
  Network network;

 private:
  friend class Host;
  void settle();

  size_t page_bytes_;
  std::vector<Host*> hosts_;
};

}  // namespace pagelend::sim
