#pragma once

#include "cluster/layout.h"
#include "store/disk.h"
#include "wire/local_network.h"

namespace pagelend {

/// What goes wrong on one node of a local cluster. It is kept in the node's folder, so that it
/// outlasts a restart as a bad cable or disk would.
struct NodeFaults {
  NetworkFaults network;
  DiskFaults disk;
};

/// The admin verb that makes a node read its faults again.
inline constexpr const char* kLoadFaultsVerb = "load_faults";
inline constexpr const char* kPowerLossVerb = "power_loss";

NodeFaults load_faults(const ClusterLayout& layout, size_t node);

// These return when every running node has applied the change.

/// Replaces the nodes' faults, but leaves their side of a partition as it is.
void set_faults(const ClusterLayout& layout, const std::vector<size_t>& nodes, NodeFaults faults);

/// Replaces the partition. Nodes on no side reach all. With `one_way`, only what a side sends to
/// later sides is lost.
void partition(const ClusterLayout& layout, const std::vector<std::vector<size_t>>& sides,
               bool one_way);

/// For nodes that were paused during a change.
void announce_faults(const ClusterLayout& layout, std::vector<size_t> nodes);

}  // namespace pagelend
