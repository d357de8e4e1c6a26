#include "launch/descendants.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "admin/job_facts.h"
#include "os/fd.h"
#include "os/processes.h"

namespace pagelend {
namespace {

Fd standard_error_of(pid_t pid) {
  const Fd process = open_process(pid);
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), STDERR_FILENO, 0)));
}

bool kill_child(pid_t child, const std::string& reason) {
  const Fd errors = reason.empty() ? Fd() : standard_error_of(child);
  if (kill(child, SIGKILL) != 0) return false;
  pollfd writable{.fd = errors.get(), .events = POLLOUT};
  if (errors && poll(&writable, 1, 0) == 1) {
    dprintf(errors.get(), "pagelend: a process was ended: %s\n", printable(reason).c_str());
  }
  return true;
}

}  // namespace

// Orphans become our children, so this reaches every generation.
void kill_descendants(const std::string& reason) {
  for (;;) {
    std::vector<pid_t> children = children_of(getpid());
    std::erase_if(children, [&](pid_t child) { return !kill_child(child, reason); });
    if (children.empty()) return;
    for (const pid_t child : children) waitpid(child, nullptr, __WALL);
  }
}

}  // namespace pagelend
