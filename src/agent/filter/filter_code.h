#pragma once

// The agent's seccomp filters. Each refuses calls that change memory without an event, unless they
// carry the password of system.h. filters.h says when a process gets which.

#include <cstddef>
#include <cstdint>

namespace pagelend::agent {

enum class Filter : uint8_t {
  /// MADV_GUARD_INSTALL empties memory, so an evicted page would keep its content. It gives EINVAL,
  /// as before Linux 6.13. The ways to a ring that the agent does not see fail too: see rings.h.
  guards_and_rings,
  /// Nothing shows which advice a child was copied under. It gives EINVAL.
  fork_advice,
  /// An mremap that grows makes an unmap that has succeeded look like one that has failed. It gives
  /// ENOMEM, on which realloc copies. job::kWithoutRawGrowth says what it leaves out.
  growth,
  /// It refuses nothing. It marks a process, and all that it starts, as unfit for scouts' runners.
  no_runners,
  /// Where cores go to a program, a limit of one byte stops them and one of 0 does not. So a change
  /// of the caller's own limit succeeds without effect, or gives EPERM if it asks for the old one.
  core_limit,
  /// For job::Remapping, where an mremap that may move memory would take its watch off unseen. It
  /// gives ENOMEM.
  moves,
  /// A call that would map memory in job::kArena, or move any into it or out of it, fails as if the
  /// addresses were taken or memory were short. MADV_FREE does nothing there.
  arena,
};
inline constexpr size_t kKindsOfFilter = static_cast<size_t>(Filter::arena) + 1;

/// For all threads. It takes CAP_SYS_ADMIN or no_new_privs.
bool install(Filter filter);
/// Whether this thread has it, perhaps from an earlier program.
bool is_in_force(Filter filter);

}  // namespace pagelend::agent
