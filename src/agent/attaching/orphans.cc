#include "agent/attaching/orphans.h"

#include "agent/hooks/grant.h"
#include "agent/process.h"

namespace pagelend::agent {

bool borrows_memory() {
  const long owner = process->pid != 0 ? process->pid : process->owner;
  return owner != 0 && owner != sys(SYS_getpid);
}

bool is_orphan() { return process->control != nullptr && process->has_thread == 0; }

// Nothing wakes it at its parent's death. A program's own filter might forbid the question.
bool await_change(std::atomic<uint32_t>& word, uint32_t value, int wait) {
  constexpr timespec kPatience{.tv_nsec = 100'000'000};
  const bool was_orphan = is_orphan();
  const bool may_be_left = was_orphan || (may_open_files() && borrows_memory());
  return sys(SYS_futex, &word, wait, value, may_be_left ? &kPatience : nullptr) != -ETIMEDOUT ||
         !was_orphan;
}

}  // namespace pagelend::agent
