#include "agent/held_pages.h"
#include "agent/hooks.h"
#include "agent/lines.h"

namespace pagelend::agent {

void before_fork() {
  if (process == nullptr) return;
  const Session session;
  if (process->control == nullptr) return;
  session.call(job::Call::Kind::fork, {}, has_held_pages() ? 0 : job::Call::kMayProtect);
  // An eviction that is under way may have made read-only memory writable. Later ones do not.
  const std::scoped_lock lock(process->layout);
  ++process->forks;
}

// A session attaches the child. The child may need the pages that the parent is evicting, so the
// parent, which might exit next, lets that finish.
long after_fork(long child) {
  if (process == nullptr) return child;
  // A child's count starts at zero.
  if (process->forks > 0) --process->forks;
  if (child < 0) return child;
  if (process->control == nullptr) {
    if (process->owner == 0) process->owner = sys(SYS_getpid);
    forget_inherited_lines();
  }
  Session().change_layout({}, job::kEverywhere, [] { return 0; });
  return child;
}

}  // namespace pagelend::agent
