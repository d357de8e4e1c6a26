#pragma once

// The kernel waits for no page while it dumps core, and writes zeros for each that is missing. So a
// process leaves no core once it lacks a page. Its limit is then one byte, which is too small for a
// file and which the kernel takes as a ban on pipes. For a user that is the hard limit too, which
// later programs inherit. Root could raise that, so root's process is made undumpable instead. So
// is one that no limit can stop, although that shuts its user's debuggers out.
//
// The program goes on seeing and setting a limit of its own.

#include <sys/resource.h>

namespace pagelend::agent {

class Session;

/// Call one of these before the process can lack a page. The first is for the agent's thread, while
/// that keeps hooks from changing mappings.
void withhold_core();
void withhold_core(const Session& session);
/// For a forked child, which may have got its limit before its parent's first eviction and its
/// memory after that. It has only one thread.
void inherit_core_limit();
/// For the agent's thread. It undoes what a raw call, another program or a change of user has done.
void review_core_limit();
/// Another process is about to have this memory, and not just until its exec.
void before_sharing_memory();

/// Bracket exec, also in a child of vfork.
void release_core_limit();
void reclaim_core_limit();

/// The program's own calls. Either pointer may be null.
long on_core_limit(int pid, const rlimit* limit, rlimit* before);
long on_set_dumpable(long value);
long on_get_dumpable();

}  // namespace pagelend::agent
