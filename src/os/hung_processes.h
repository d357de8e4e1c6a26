#pragma once

// Reading a process's environment or mappings takes a lock that a hung one may hold for ever.

#include <sys/types.h>

#include <functional>
#include <vector>

namespace pagelend {

/// Those of which `test` holds, in their order. Another thread makes the tests, so `test` captures
/// by value. One that takes 5 s is left to finish, and until then its process is passed over.
std::vector<pid_t> select_unless_hung(std::vector<pid_t> pids,
                                      const std::function<bool(pid_t)>& test);

}  // namespace pagelend
