#pragma once

namespace pagelend::agent {

/// These two get the agent by abi/entering.h.
inline constexpr char kIsStatic[] = "it is statically linked";
inline constexpr char kUsesMusl[] = "it uses musl";
inline constexpr char kNoAddresses[] = "it has no address space left; see ulimit -v and -d";
inline constexpr char kGainsPrivileges[] = "it gains privileges, so it ignores preloaded libraries";

/// Why the loader would not bring the agent into the program at `path`, as one of the above says.
/// Null if it would be, or if the file cannot be read. Looks through "#!" lines. The arguments are
/// execveat's. Safe in a child of vfork.
const char* why_not_loadable(int folder, const char* path, int flags);

inline bool needs_entering(const char* reason) {
  return reason == kIsStatic || reason == kUsesMusl;
}

}  // namespace pagelend::agent
