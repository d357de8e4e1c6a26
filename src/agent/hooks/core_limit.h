#pragma once

// The kernel waits for no page while it dumps core, and writes zeros for each that is missing. So
// an attached process leaves no core: at its first eviction it would be too late for a child that
// is being made just then. Its soft limit is one byte, which is too small for a file and which the
// kernel takes as a ban on pipes. Once it lacks a page, a user's hard limit is that too, and later
// programs inherit it. Root could raise that, so root's process is made undumpable instead. So is
// one that no limit can stop, although that shuts its user's debuggers out.
//
// The program goes on seeing and setting a limit of its own.

#include <sys/resource.h>

namespace pagelend::agent {

class Session;

/// Call it before the agent's thread starts. Processes that have this memory need the limit too.
void look_for_sharers();
/// For the agent's thread, before the program goes on.
void withhold_core_at_attaching();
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
