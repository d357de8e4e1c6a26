#pragma once

#include <memory>

#include "core/epochs/epochs.h"
#include "sim/world/host.h"

namespace pagelend::sim {

inline std::vector<NodeIndex> node_range(NodeIndex from, NodeIndex to) {
  std::vector<NodeIndex> nodes(to - from);
  std::iota(nodes.begin(), nodes.end(), from);
  return nodes;
}

/// Simulated nodes that run the epochs and a lender, and no jobs.
class EpochCluster {
 public:
  static constexpr size_t kPages = 8192;
  static constexpr size_t kSmallPageBytes = 16;
  static constexpr Duration kEpoch = 500ms;

  struct Node {
    Node(World& world, NodeIndex index, const EpochOptions& options)
        : host(world, index),
          memory(host.context().timers, kPages, kSmallPageBytes),
          resident(host.context(), memory),
          lender(host.context(), memory, options.epoch),
          epochs(host.context(), memory, resident, lender, options) {}

    Host host;
    Memory memory;
    ResidentSet resident;
    Lender lender;
    Epochs epochs;
  };

  /// Starts the nodes, each knowing node 0.
  explicit EpochCluster(NodeIndex nodes, uint64_t seed = 1) : world(seed, kSmallPageBytes) {
    for (NodeIndex node = 0; node < nodes; ++node) start(node);
  }

  void start(NodeIndex node, EpochOptions options = {.seeds = {address_of(0)}}) {
    if (node >= nodes_.size()) nodes_.resize(node + 1);
    options.epoch = kEpoch;
    nodes_[node].reset();
    nodes_[node] = std::make_unique<Node>(world, node, options);
  }
  void kill(NodeIndex node) { nodes_[node].reset(); }
  Node& operator[](NodeIndex node) { return *nodes_[node]; }

  NodeIndex size() const { return static_cast<NodeIndex>(nodes_.size()); }

  /// The nodes that are neither dead nor paused.
  std::vector<NodeIndex> running() const {
    std::vector<NodeIndex> running;
    for (const auto& node : nodes_) {
      if (node && !node->host.paused()) running.push_back(node->host.node());
    }
    return running;
  }

  /// Whether these nodes follow one plan, made with a report from each, and are its members.
  bool united(const std::vector<NodeIndex>& nodes) const {
    const Epochs& first = nodes_[nodes.front()]->epochs;
    return first.totals().nodes == nodes.size() && std::ranges::all_of(nodes, [&](NodeIndex node) {
             const Epochs& epochs = nodes_[node]->epochs;
             return epochs.number() == first.number() &&
                    epochs.coordinator() == first.coordinator() &&
                    epochs.members().size() == nodes.size() &&
                    first.is_member(nodes_[node]->host.peer());
           });
  }

  /// How many epochs pass until `done`, looked at 50 times an epoch. `limit` if it never is.
  double epochs_until(const std::function<bool()>& done, double limit = 20) {
    const Duration began = world.now();
    const auto passed = [&] { return 1.0 * (world.now() - began) / kEpoch; };
    while (!done() && passed() < limit) world.run_for(kEpoch / 50);
    return passed();
  }
  double epochs_until_united() {
    return epochs_until([this] { return united(running()); });
  }

  World world;

 private:
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace pagelend::sim
