#pragma once

namespace pagelend::agent {

/// Call it when the program starts, before the agent adds a filter of its own.
void look_at_tracer();

bool has_tracer();
/// Whether this thread may have a seccomp filter that is not the agent's.
bool may_have_foreign_filter();

/// Whether the tracer rewrites paths so that /proc/thread-self is its own, as PRoot does.
bool sees_tracers_thread();

/// A tracer that waits for an evicted page, as strace does for a call's buffer, lets none of its
/// tracees go on. So the agent's thread is started with these flags, which hide it if they can.
int flags_against_tracer();

/// Runs `work` for the agent's thread. If such a tracer has attached to that since, it waits for
/// another thread to do it, of which the tracer knows nothing.
void run_untraced(int (*work)(void*), void* argument);
template <class Work>
void run_untraced(Work work) {
  const auto call = [](void* same) {
    (*static_cast<Work*>(same))();
    return 0;
  };
  run_untraced(call, &work);
}
/// Tells `work` whether it is on such a thread. A program's filter may forbid asking the kernel.
bool is_hiding_from_tracer();

}  // namespace pagelend::agent
