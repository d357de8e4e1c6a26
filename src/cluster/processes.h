#pragma once

#include "cluster/layout.h"

namespace pagelend {

// The processes of a node are its daemon, all that have its run_dir in their environment, as jobs
// do, and their descendants. These calls return once the signals have taken effect.

void stop_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes);
void continue_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes);

/// Stops them all first, so that none reacts to another's death.
void kill_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes);

}  // namespace pagelend
