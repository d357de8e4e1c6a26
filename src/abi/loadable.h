#pragma once

namespace pagelend::agent {

inline constexpr char kLacksGnuLibc[] = "it does not use the GNU C library";
inline constexpr char kGainsPrivileges[] = "it gains privileges, so it ignores preloaded libraries";

/// Why the agent would not be loaded into the program at `path`, as in "it is statically linked".
/// Null if it would be, or if the file cannot be read. Looks through "#!" lines. The arguments are
/// execveat's. Safe in a child of vfork.
const char* why_not_loadable(int folder, const char* path, int flags);

}  // namespace pagelend::agent
