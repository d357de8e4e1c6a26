#pragma once

#include <filesystem>
#include <vector>

#include "admin/protocol.h"
#include "core/base/types.h"

namespace pagelend {

struct AdminRequest {
  std::filesystem::path run_dir;
  std::string verb;
  Json arguments = Json::object();
};

struct AdminAnswer {
  /// False if the node is down or did not answer in time.
  bool answered = false;
  /// Empty on success.
  std::string error;
  Json result;
};

/// Asks many nodes at once, and returns their answers in order. Blocks for at most `timeout`.
std::vector<AdminAnswer> admin_call_all(const std::vector<AdminRequest>& requests,
                                        Duration timeout);

/// Asks one node and returns its result. Throws the node's error message, or one that says why it
/// did not answer.
Json admin_call(const std::filesystem::path& run_dir, const std::string& verb,
                const Json& arguments = Json::object(), Duration timeout = 30s);

}  // namespace pagelend
