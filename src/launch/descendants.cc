#include "launch/descendants.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "admin/job_facts.h"
#include "os/fd.h"
#include "os/stopped_processes.h"

namespace pagelend {
namespace {

Fd standard_error_of(pid_t pid) {
  const Fd process = open_process(pid);
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), STDERR_FILENO, 0)));
}

void tell(pid_t process, const std::string& reason) {
  const Fd errors = standard_error_of(process);
  pollfd writable{.fd = errors.get(), .events = POLLOUT};
  if (errors && poll(&writable, 1, 0) == 1) {
    dprintf(errors.get(), "pagelend: a process was ended: %s\n", printable(reason).c_str());
  }
}

}  // namespace

void end_descendants_of(pid_t ancestor, const std::string& reason, pid_t relay) {
  StoppedProcesses job([relay](pid_t each) { return each != relay; });
  job.stop([ancestor] { return listed_children_of(ancestor); });
  for (const pid_t process : job.all()) {
    if (!reason.empty()) tell(process, reason);
  }
  job.kill();
}

// Orphans become our children, so this also reaches those that the kernel's lists have left out.
void kill_descendants(const std::string& reason, pid_t relay) {
  for (end_descendants_of(getpid(), reason, relay);; end_descendants_of(getpid())) {
    std::vector<pid_t> children = children_of(getpid());
    std::erase_if(children, [](pid_t child) { return kill(child, SIGKILL) != 0; });
    if (children.empty()) return;
    for (const pid_t child : children) waitpid(child, nullptr, __WALL);
  }
}

}  // namespace pagelend
