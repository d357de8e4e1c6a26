#pragma once

#include <filesystem>
#include <vector>

namespace pagelend {

/// Absolute, and without links or a last slash.
using IndexFolders = std::vector<std::filesystem::path>;

/// An absolute path in that form. Throws std::invalid_argument if it cannot name indexes.
std::filesystem::path as_index_name(const std::filesystem::path& path);

bool lies_in(const IndexFolders& folders, const std::filesystem::path& file);

}  // namespace pagelend
