#pragma once

#include <sys/types.h>

#include <vector>

namespace pagelend::swap {

// None of these touches the process's memory, which could wait for swap or for the pager.

/// Zero if the process has gone.
pid_t parent_of(pid_t process);
std::vector<pid_t> children_of(pid_t process);
/// It holds from before the process leaves its cgroup or closes its files.
bool is_exiting(pid_t process);

}  // namespace pagelend::swap
