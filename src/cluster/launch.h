#pragma once

#include "cluster/layout.h"

namespace pagelend {

/// Starts the nodes' daemons and returns when each answers. If one fails, kills them all and throws
/// with the end of its log.
void launch_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes);

/// Returns when every node has a plan that counts all of them, so that a job's first eviction has
/// somewhere to go. Throws if that does not come about.
void await_common_plan(const ClusterLayout& layout);

}  // namespace pagelend
