#pragma once

#include <string>

#include "admin/protocol.h"
#include "core/base/types.h"

namespace pagelend {

struct StatusView {
  /// In a larger cluster, only the busiest nodes get a line.
  size_t most_nodes = 24;
  /// With an earlier status, faults are given as rates since then.
  const Json* before = nullptr;
  Duration since{};
};

/// A cluster's status for people.
std::string status_text(const Json& status, const StatusView& view);

}  // namespace pagelend
