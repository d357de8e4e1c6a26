#pragma once

// A client sends one line of JSON, {"verb": ..., ...}, to the admin socket. The node sends back
// {"result": ...} or {"error": "message"} and closes the connection.

#include <nlohmann/json.hpp>

namespace pagelend {

using Json = nlohmann::json;

/// In the node's run_dir.
inline constexpr const char* kAdminSocket = "admin.sock";

/// Never throws: bytes that are not UTF-8, as in some file names, become U+FFFD.
inline std::string to_text(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace pagelend
