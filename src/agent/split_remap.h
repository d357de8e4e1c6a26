#pragma once

#include "agent/system.h"

namespace pagelend::agent {

/// False only if no mapping of this process or its parents has been split behind its back.
bool may_be_split();
void note_split();

/// mremap, also for memory that the program has as one mapping and the kernel as several, as it may
/// once an image has been there. It gives what the system call would.
long remap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target);

}  // namespace pagelend::agent
