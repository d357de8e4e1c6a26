#pragma once

#include <sys/types.h>

namespace pagelend::ahead {

/// Moves this process into those cgroups of another that count and limit processor time. Under
/// cgroup v2 that is the only one. Throws if the kernel refuses.
void share_cpu_cgroups(pid_t process);

}  // namespace pagelend::ahead
