#pragma once

#include <sys/types.h>

namespace pagelend::ahead {

/// Moves this process into those cgroups of another that count and limit processor time. Under
/// cgroup v2 that is the only one. False if that could cost the other a thread. Throws if the
/// kernel refuses.
bool share_cpu_cgroups(pid_t process);

}  // namespace pagelend::ahead
