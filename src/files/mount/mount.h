#pragma once

#include <filesystem>

namespace pagelend::mount {

/// A mount has this type in the mount table, and its node's run_dir as its device.
inline constexpr const char* kType = "fuse.pagelend";
/// The hidden command that calls `serve` on its standard input.
inline constexpr const char* kServeCommand = "serve-mount";

/// Shows `source` at `target`, and returns once a server of its own answers there. Throws.
void mount_folder(const std::filesystem::path& source, const std::filesystem::path& target,
                  const std::filesystem::path& run_dir);

}  // namespace pagelend::mount
