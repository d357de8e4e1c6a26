#pragma once

#include <filesystem>

namespace pagelend {

/// Finds the core file of a process that has died in `folder`, and writes into its holes the pages
/// that the node sends on the socket. False if the file may still lack some. It can take long.
bool complete_core_file(int socket, const std::filesystem::path& folder);

}  // namespace pagelend
