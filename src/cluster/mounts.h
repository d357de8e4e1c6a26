#pragma once

#include "cluster/layout.h"

namespace pagelend {

/// Unmounts what `pagelend mount` has mounted for these nodes, in this mount namespace.
void remove_mounts(const ClusterLayout& layout, const std::vector<size_t>& nodes);

}  // namespace pagelend
