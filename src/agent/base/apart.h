#pragma once

// A thread may count on getting the lowest free descriptor, or on a number's being free, while the
// others only manage memory. So their hooks open nothing in the program's table. Nor do they copy
// that, which would keep open what another thread closes.

#include "agent/process.h"

namespace pagelend::agent {

/// Whether the process is attached, and the C library knows of more than one thread.
bool has_other_threads();

/// Runs `work`, on a thread with a table of its own if the program has others. Of the program's
/// descriptors it may use `kept` and the passage.
void run_apart(const Session& session, void (*work)(const void*), const void* argument, int kept);
template <class Work>
void run_apart(const Session& session, const Work& work, int kept = -1) {
  run_apart(session, [](const void* same) { (*static_cast<const Work*>(same))(); }, &work, kept);
}

/// For the agent's thread: starts that thread, if one is wanted.
void start_errand();

}  // namespace pagelend::agent
