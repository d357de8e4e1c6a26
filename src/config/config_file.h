#pragma once

#include "config/config.h"

namespace pagelend {

/// Reads a site's TOML file, and looks up no names: hosts have their ports but no addresses yet.
/// Percentages are of `machine_bytes`. Throws an error with the file, the line and the fix.
Config read_config_file(const std::filesystem::path& file, uint64_t machine_bytes);

/// The same, for a command that only talks to nodes. Its own machine or cgroup may be smaller than
/// theirs and lack their accounts, so the sizes and the sealer in the result mean nothing.
Config read_config_as_client(const std::filesystem::path& file);

/// The account with that name or number. Throws std::invalid_argument if it cannot be the sealer.
uint32_t parse_sealer(std::string_view text);

}  // namespace pagelend
