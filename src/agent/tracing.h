#pragma once

namespace pagelend::agent {

/// Call it when the program starts, before the agent adds a filter of its own.
void look_at_tracer();

bool has_tracer();

/// Whether the tracer rewrites paths so that /proc/thread-self is its own, as PRoot does.
bool sees_tracers_thread();

/// A tracer that waits for an evicted page, as strace does for a call's buffer, lets none of its
/// tracees go on. So the agent's thread is started with these flags, which hide it if they can.
int flags_against_tracer();

}  // namespace pagelend::agent
