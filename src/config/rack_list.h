#pragma once

#include "config/config.h"

namespace pagelend {

// Both throw std::invalid_argument.

/// The host list of each switch or block that has nodes, in Slurm's topology.conf.
std::vector<std::string> read_topology(const std::filesystem::path& file);

/// Puts each host in the first rack whose list names it, with or without an ending like "-ib", a
/// domain or a port. Other names are ignored, but one must match.
void assign_racks(const std::vector<std::string>& racks, std::vector<Host>& hosts);

}  // namespace pagelend
