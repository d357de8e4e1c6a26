#pragma once

#include "cluster/layout.h"

namespace pagelend {

// These make the process a node, and return after SIGTERM or SIGINT. They throw if it cannot start.

void serve_site_node(const Config& config);
void serve_local_node(const ClusterLayout& layout, size_t number);

}  // namespace pagelend
