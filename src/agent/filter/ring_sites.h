#pragma once

// A program that has liburing linked in makes its rings with a `syscall` instruction of its own.

#include "agent/base/system.h"

namespace pagelend::agent {

/// Sends one of RawCalls::ring_sites to the agent. Call it while the process has one thread.
void divert_ring_site(Range range);

}  // namespace pagelend::agent
