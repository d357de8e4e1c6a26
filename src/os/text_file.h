#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

namespace pagelend {

inline constexpr size_t kMaxTextFileBytes = 4 << 20;

// Both throw std::system_error with the file's name.

std::string read_text_file(const std::filesystem::path& file);

/// A reader sees the old content or the new, never a part. The umask does not affect `mode`.
/// With `syncs`, it waits until a power loss would leave the new.
void replace_text_file(const std::filesystem::path& file, std::string_view text, mode_t mode,
                       bool syncs = false);

}  // namespace pagelend
