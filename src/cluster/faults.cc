#include "cluster/faults.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <thread>

#include "admin/client.h"
#include "cluster/processes.h"
#include "os/fd.h"
#include "os/processes.h"
#include "os/text_file.h"

template <>
struct nlohmann::adl_serializer<pagelend::Duration> {
  static void to_json(json& out, pagelend::Duration time) { out = time.count(); }
  static void from_json(const json& in, pagelend::Duration& time) {
    time = pagelend::Duration(in.get<int64_t>());
  }
};

namespace pagelend {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NetworkFaults, cut_to, cut_from, loss, repeat, reorder, damage,
                                   delay, jitter, seed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskFaults, full, fail_reads, fail_writes, fail_syncs,
                                   corrupt_reads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeFaults, network, disk)

namespace {

constexpr Duration kAnnounceTimeout = 30s;

/// Two commands that each change a part of a node's faults must not undo each other.
Fd lock_faults(const ClusterLayout& layout) {
  const std::string& dir = layout.dir().native();
  Fd folder(must(open(dir.c_str(), O_RDONLY | O_CLOEXEC), "cannot open {}", dir));
  must(flock(folder.get(), LOCK_EX), "cannot lock {}", dir);
  return folder;
}

void save_faults(const ClusterLayout& layout, size_t node, const NodeFaults& faults) {
  replace_text_file(layout.faults_file(node), to_text(faults), 0644);
}

std::vector<std::optional<size_t>> side_of_each(const ClusterLayout& layout,
                                                const std::vector<std::vector<size_t>>& sides) {
  std::vector<std::optional<size_t>> side_of(layout.size());
  for (size_t side = 0; side < sides.size(); ++side) {
    for (const size_t node : sides[side]) {
      if (std::exchange(side_of.at(node), side)) {
        throw std::runtime_error(fmt::format("node {} is on two sides", node));
      }
    }
  }
  if (sides.size() == 1) {
    for (auto& side : side_of) side = side.value_or(1);
  }
  return side_of;
}

}  // namespace

NodeFaults load_faults(const ClusterLayout& layout, size_t node) {
  if (!exists(layout.faults_file(node))) return {};
  return Json::parse(read_text_file(layout.faults_file(node)));
}

void set_faults(const ClusterLayout& layout, const std::vector<size_t>& nodes, NodeFaults faults) {
  const uint64_t seed = faults.network.seed;
  for ([[maybe_unused]] const Fd lock = lock_faults(layout); const size_t node : nodes) {
    const NetworkFaults old = load_faults(layout, node).network;
    faults.network.cut_to = old.cut_to;
    faults.network.cut_from = old.cut_from;
    faults.network.seed = mix(seed) + node;
    save_faults(layout, node, faults);
  }
  announce_faults(layout, nodes);
}

void partition(const ClusterLayout& layout, const std::vector<std::vector<size_t>>& sides,
               bool one_way) {
  const auto side_of = side_of_each(layout, sides);
  const auto lost = [&](size_t from, size_t to) {
    if (!side_of[from] || !side_of[to]) return false;
    return one_way ? side_of[from] < side_of[to] : side_of[from] != side_of[to];
  };
  const std::vector<size_t> nodes = layout.all_nodes();
  for ([[maybe_unused]] const Fd lock = lock_faults(layout); const size_t node : nodes) {
    NodeFaults faults = load_faults(layout, node);
    faults.network.cut_to.clear();
    faults.network.cut_from.clear();
    for (const size_t other : nodes) {
      if (lost(node, other)) faults.network.cut_to.insert(layout.address(other));
      if (lost(other, node)) faults.network.cut_from.insert(layout.address(other));
    }
    save_faults(layout, node, faults);
  }
  announce_faults(layout, nodes);
}

void announce_faults(const ClusterLayout& layout, std::vector<size_t> nodes) {
  const auto is_away = [&](size_t node) {
    const auto pid = layout.pid(node);
    return !pid || is_stopped(*pid);
  };
  // A daemon that is starting or dying has its lock but no socket, so a failure is tried again.
  const Time deadline = Time::clock::now() + kAnnounceTimeout;
  for (std::erase_if(nodes, is_away); !nodes.empty(); std::erase_if(nodes, is_away)) {
    const auto answers = admin_call_all(layout.requests(nodes, kLoadFaultsVerb), 1s);
    std::vector<size_t> failed;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (answers[i].error.empty()) continue;
      if (Time::clock::now() > deadline) {
        throw std::runtime_error(fmt::format("node {}: {}", nodes[i], answers[i].error));
      }
      failed.push_back(nodes[i]);
    }
    nodes = std::move(failed);
    if (!nodes.empty()) std::this_thread::sleep_for(5ms);
  }
}

}  // namespace pagelend
