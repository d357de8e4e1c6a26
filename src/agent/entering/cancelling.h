#pragma once

// glibc cancels a thread by a signal, whose handler unwinds the stack. A static program's unwinder
// has no tables for a stub or the agent, and would skip the destructors beyond those. So the
// handler gets that signal only while the thread is in the program's own code.

#include "agent/base/system.h"

namespace pagelend::agent {

inline constexpr int kCancelSignal = 32;

/// rt_sigaction for that signal.
long on_cancel_action(uintptr_t wanted, uintptr_t old, size_t mask_bytes);

}  // namespace pagelend::agent
