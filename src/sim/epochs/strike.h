#pragma once

#include "sim/epochs/epoch_cluster.h"

namespace pagelend::sim {

/// How far the coordinator has got when the fault comes.
enum class Step : uint8_t { named_heir, half_polled, gathering, half_planned, planned };
enum class Victims : uint8_t { coordinator, and_three_successors, inner_node, rack };
enum class Harm : uint8_t { kill, pause };

struct Aftermath {
  /// Epochs from the fault until every running node has a plan from a later round.
  double new_plan = 0;
  /// The most control messages that a node sent and received in one of the next three epochs.
  uint64_t most_messages = 0;
  /// Whether every running node could draw a lender all the while.
  bool kept_evicting = true;
  /// Epochs from the victims' return until the cluster is united.
  double reunited = 0;
};

/// Runs a united cluster up to the step, harms the victims, and later brings them back.
Aftermath strike(EpochCluster& cluster, Step step, Victims victims, Harm harm);

struct Start {
  /// Epochs from the last node's start until the cluster is united.
  double united = 0;
  /// Of the busiest node, in one epoch.
  uint64_t most_messages = 0;
};

/// Starts these nodes in a random order, evenly over `spread`. Each knows all hosts, as at a site.
Start start_together(EpochCluster& cluster, std::vector<NodeIndex> nodes, Duration spread);

/// Counts the control messages that each node sends and receives.
class MessageMeter {
 public:
  explicit MessageMeter(EpochCluster& cluster) : cluster_(cluster), before_(cluster.size()) {
    for (NodeIndex node = 0; node < cluster.size(); ++node) take(node);
  }
  /// The busiest running node's count since the last call.
  uint64_t most();

 private:
  uint64_t take(NodeIndex node);

  EpochCluster& cluster_;
  std::vector<uint64_t> before_;
};

}  // namespace pagelend::sim
