#pragma once

#include <string>

#include "admin/protocol.h"

namespace pagelend {

inline bool is_up(const Json& node) { return node.at("up").get<bool>(); }

/// The number at a JSON pointer such as "/faults/disk", or 0 if the node does not give one.
double figure(const Json& node, const std::string& pointer);

/// Its sum over a cluster's nodes.
double total(const Json& status, const std::string& pointer);

/// How much a counter has grown between two statuses of a node: 0 if the node was not up in both,
/// and all of it if the node restarted.
double growth(const Json& before, const Json& after, const std::string& pointer);

/// Its sum over a cluster's nodes.
double total_growth(const Json& before, const Json& after, const std::string& pointer);

/// The memory that jobs with licences can have together, on their own nodes and on lenders.
double licensable_bytes(const Json& status);

}  // namespace pagelend
