#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace pagelend::mount {

/// A mount has this type in the mount table, and its node's run_dir as its device.
inline constexpr const char* kType = "fuse.pagelend";
/// The hidden command that calls `serve` on its standard input.
inline constexpr const char* kServeCommand = "serve-mount";
inline constexpr const char* kStandByOption = "--stand-by";

struct Settings {
  std::filesystem::path source;
  /// These are its node's.
  std::filesystem::path run_dir;
  uid_t sealer = 0;
  /// The mount's own, once it is mounted.
  dev_t device = 0;
};

/// Those that start a server. Its environment has `run_dir`.
std::vector<std::string> serve_arguments(const Settings& settings);

/// Shows the source at the target, and returns once a server of its own answers there. Throws.
void mount_folder(Settings settings, const std::filesystem::path& target);

}  // namespace pagelend::mount
