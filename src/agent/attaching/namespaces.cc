#include "agent/attaching/namespaces.h"

#include <sched.h>

#include "agent/attaching/link.h"
#include "agent/attaching/passage.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

long explain_refusal(long result) {
  constexpr const char* kReason =
      "a process could not enter a namespace, since it has the agent's thread: do that in a new "
      "program such as unshare(1), or use pagelend run --swap";
  if (result == -EINVAL && process != nullptr && process->pid == sys(SYS_getpid)) warn("", kReason);
  return result;
}

}  // namespace

void before_new_namespaces(long flags) {
  if ((flags & CLONE_NEWNS) != 0) open_passage();
}

// The new root may have no /proc, and then the process could not attach later.
void before_chroot() {
  open_passage();
  attach_now();
}

long on_unshare(int flags) {
  before_new_namespaces(flags);
  const long result = sys(SYS_unshare, flags);
  return (flags & CLONE_NEWUSER) != 0 ? explain_refusal(result) : result;
}

// Zero stands for a namespace of any kind.
long on_setns(int fd, int kinds) {
  before_new_namespaces(kinds != 0 ? kinds : CLONE_NEWNS);
  const long result = sys(SYS_setns, fd, kinds);
  return (kinds & (CLONE_NEWUSER | CLONE_NEWNS)) != 0 ? explain_refusal(result) : result;
}

}  // namespace pagelend::agent
