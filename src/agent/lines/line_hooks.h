#pragma once

// Calls that the agent follows only for the sake of lines. They give a negative errno on failure.

#include <sys/resource.h>

#include "agent/hooks/libc.h"

namespace pagelend::agent {

long on_shmat(int segment, uintptr_t address, int flags);
long on_arch_prctl(int option, uintptr_t address);
long on_rt_sigaction(int number, const void* action, void* before, size_t mask_bytes);
long on_getrlimit(int resource, rlimit* limit);
long on_setrlimit(int resource, const rlimit* limit);
long on_prlimit(int pid, int resource, const rlimit* limit, rlimit* before);

/// For libc's `sigaction`, through which all its ways of setting a handler go. Old versions of libc
/// have only the agent's wrappers.
Redirect sigaction_redirect();

}  // namespace pagelend::agent
