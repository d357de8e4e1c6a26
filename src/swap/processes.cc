#include "swap/processes.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "swap/cgroup_files.h"

namespace pagelend::swap {
namespace {

/// The kernel's PF_EXITING.
constexpr unsigned kExiting = 4;

/// What /proc/PID/stat says. The default is a process that has gone.
struct Status {
  pid_t parent = 0;
  unsigned flags = kExiting;
};

Status status_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  Status status;
  std::string skipped;
  fields >> skipped >> status.parent >> skipped >> skipped >> skipped >> skipped >> status.flags;
  return fields ? status : Status();
}

}  // namespace

pid_t parent_of(pid_t process) { return status_of(process).parent; }

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  for (const auto& thread : folders_in(fmt::format("/proc/{}/task", process))) {
    std::ifstream list(thread / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

bool is_exiting(pid_t process) { return (status_of(process).flags & kExiting) != 0; }

}  // namespace pagelend::swap
