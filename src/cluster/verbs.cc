#include "cluster/verbs.h"

#include <fmt/core.h>

#include <thread>

#include "admin/client.h"
#include "cluster/faults.h"
#include "cluster/launch.h"
#include "cluster/processes.h"
#include "os/machine_memory.h"
#include "os/units.h"

namespace pagelend {
namespace {

// A daemon that has just been killed takes a moment to go.
void require_killed(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  const Time deadline = Time::clock::now() + 2s;
  for (const size_t node : nodes) {
    while (layout.pid(node) && Time::clock::now() < deadline) std::this_thread::sleep_for(1ms);
    if (!layout.pid(node)) continue;
    throw std::runtime_error(fmt::format("node {} is still running: kill it first", node));
  }
}

}  // namespace

void cluster_up(const std::filesystem::path& dir, const ClusterOptions& options) {
  const uint64_t machine = MachineMemory().read().total;
  if (options.memory_bytes < kMinMemoryBytes || options.memory_bytes > machine) {
    throw std::runtime_error(fmt::format("--memory must be from {} to this machine's {}",
                                         format_size(kMinMemoryBytes), format_size(machine)));
  }
  const ClusterLayout layout = ClusterLayout::create(dir, options);
  try {
    launch_nodes(layout, layout.all_nodes());
    await_common_plan(layout);
  } catch (const std::exception&) {
    cluster_down(layout);
    throw;
  }
}

void cluster_down(const ClusterLayout& layout) {
  kill_processes(layout, layout.all_nodes());
  layout.remove_sockets();
}

void resume_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  continue_processes(layout, nodes);
  announce_faults(layout, nodes);
}

void cut_power(const ClusterLayout& layout, const std::vector<size_t>& nodes, uint64_t seed) {
  // Only the daemon knows what it has not synced. It dies without an answer.
  continue_processes(layout, nodes);
  admin_call_all(layout.requests(nodes, kPowerLossVerb, {{"seed", seed}}), 10s);
  kill_processes(layout, nodes);
}

void restart_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  require_killed(layout, nodes);
  launch_nodes(layout, nodes);
}

void wipe_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  require_killed(layout, nodes);
  for (const size_t node : nodes) {
    std::filesystem::remove_all(layout.store_dir(node));
    std::filesystem::create_directory(layout.store_dir(node));
  }
}

}  // namespace pagelend
