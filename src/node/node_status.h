#pragma once

#include "node/node.h"

namespace pagelend {

/// The node's figures, as docs/reference/status.md lists them. Costs no scan of pages.
Json node_status(const Node& node);

}  // namespace pagelend
