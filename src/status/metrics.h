#pragma once

#include <string>

#include "admin/protocol.h"

namespace pagelend {

/// A cluster's status in Prometheus's text format, with each node's name as the label `node`.
std::string metrics_text(const Json& status);

}  // namespace pagelend
