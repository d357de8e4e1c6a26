#pragma once

#include "cluster/layout.h"

namespace pagelend {

// Each verb returns once it has taken effect. One that is refused for any node changes none.

void cluster_up(const std::filesystem::path& dir, const ClusterOptions& options);
void cluster_down(const ClusterLayout& layout);

void resume_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes);
/// Kills nodes, and their disks lose what was not synced: all of it, or with a seed a random part.
void cut_power(const ClusterLayout& layout, const std::vector<size_t>& nodes, uint64_t seed);
/// Starts killed nodes on their old disks.
void restart_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes);
/// Empties killed nodes' disks.
void wipe_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes);

}  // namespace pagelend
