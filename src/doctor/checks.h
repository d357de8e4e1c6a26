#pragma once

#include <string>

#include "config/config.h"

namespace pagelend {

struct Finding {
  enum class Level : uint8_t { fine, warning, problem };

  Level level = Level::fine;
  /// Unless all is fine, it ends with the fix.
  std::string text;
};

inline Finding fine(std::string text) { return {Finding::Level::fine, std::move(text)}; }
inline Finding warning(std::string text) { return {Finding::Level::warning, std::move(text)}; }
inline Finding problem(std::string text) { return {Finding::Level::problem, std::move(text)}; }

// The checks of `pagelend doctor`. They change nothing, and a node may be running or not. An
// exception stands for a problem.

Finding check_kernel(bool may_be_old);
Finding check_permissions();
Finding check_users(const std::filesystem::path& config_file, const Config& config);
Finding check_run_ahead();
Finding check_key(const Config& config);
Finding check_store(const Config& config);
Finding check_socket_buffers();
Finding check_node(const Config& config);
Finding check_volumes(const Config& config);

// These need resolved hosts, and `self`.

Finding check_peers(const Config& config);
Finding check_mtu(const Config& config);

}  // namespace pagelend
