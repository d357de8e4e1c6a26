#pragma once

#include "agent/system.h"

namespace pagelend::agent {

/// False only if the agent has never mapped an image in this process or its parents.
bool may_be_split();
void note_split();

/// mremap, for memory that the program has as one mapping and the kernel as several, as it may once
/// an image has been there. It gives what the system call would.
long remap_in_pieces(Range from, size_t new_bytes, int flags, uintptr_t target);

}  // namespace pagelend::agent
