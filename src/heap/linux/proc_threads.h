#pragma once

// What /proc says of threads. All ids are the daemon's, and a thread that has gone gives zero.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "os/processes.h"

namespace pagelend::pager {

/// Whether another process may share the memory of this thread, which is not its process's first.
bool shares_memory(pid_t process, pid_t thread);

pid_t tracer_of(pid_t thread);
/// Whether it has a tracer other than the daemon.
bool has_foreign_tracer(pid_t thread);
/// Whether it is one of the further threads that an agent evicts with.
bool helps_agent(pid_t thread);
/// Whether the process has just one that is neither `agent` nor a helper.
bool has_one_thread_beside(pid_t process, pid_t agent);
bool has_exited(pid_t thread);
/// The system call in which the thread sleeps, -1 if it sleeps elsewhere, or nothing if it runs.
std::optional<long> sleeping_call(pid_t thread);
/// The kernel's function in which it sleeps. It is empty if it runs, or if the kernel hides that.
std::string sleeping_place(pid_t thread);
/// It is zero for a thread that runs.
uintptr_t stack_pointer_of(pid_t thread);

}  // namespace pagelend::pager
