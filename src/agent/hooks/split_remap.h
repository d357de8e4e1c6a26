#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

/// Call it once a mapping of this process may have been split behind the program's back.
void note_split();

/// mremap, also for memory that the program has as one mapping and the kernel as several. It gives
/// what the system call would. What it moves of its own choice stays in the arena, and in its
/// lanes. If a process with lanes has no room there, it gives EXDEV.
long remap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target);
/// Call it once the node has answered the Call that tells of what `remap` has added.
void forget_growth();

}  // namespace pagelend::agent
