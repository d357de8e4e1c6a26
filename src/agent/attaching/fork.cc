#include <linux/sched.h>
#include <sys/wait.h>

#include "agent/attaching/namespaces.h"
#include "agent/evicting/held_pages.h"
#include "agent/files/index_reads.h"
#include "agent/files/read_counts.h"
#include "agent/filter/filters.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/futexes.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/raw_code.h"
#include "agent/hooks/split_remap.h"
#include "agent/lines/lines.h"

namespace pagelend::agent {
namespace {

// As from libc's `syscall`, a child with a stack of its own returns to the address that lies there.
__attribute__((naked)) long call_and_return(long /*a*/, long /*b*/, long /*c*/, long /*d*/,
                                            long /*e*/, long /*number*/) {
  asm("mov %r9, %rax; mov %rcx, %r10; syscall; ret");
}

// libc's fork asks for the end of the list of streams before it writes to each of them.
void* end_of_streams() {
  if (process->control == nullptr && process->owner == 0) after_fork(0);
  return nullptr;
}

}  // namespace

// The function is shorter than a jump, so that needs the padding behind it.
Redirect streams_redirect() {
  const auto end = reinterpret_cast<uintptr_t>(find_in_libc("_IO_iter_end"));
  const auto next = reinterpret_cast<uintptr_t>(find_in_libc("_IO_iter_next"));
  return {next - end == 16 ? "_IO_iter_end" : "", reinterpret_cast<void*>(end_of_streams)};
}

void before_fork() {
  if (process == nullptr) return;
  note_offspring();
  const WaitForChild no_runner_starts(__WALL);
  const Session session;
  if (process->control == nullptr) return;
  note_fork();
  bequeath_searched_code();
  session.call(job::Call::Kind::fork, {}, has_held_pages() ? 0 : job::Call::kMayProtect);
  if (process->control->grant.untouched_bytes != 0) note_split();
  // An eviction that is under way may have made read-only memory writable. Later ones do not.
  between_evictions([] {
    ++process->control->barrier.changes;
    return ++process->forks;
  });
}

// A session attaches the child. The child may need the pages that the parent is evicting, so the
// parent, which might exit next, lets that finish.
long after_fork(long child) {
  if (process == nullptr) return child;
  count_childs_reads();
  // A child's count starts at zero.
  if (process->forks > 0) {
    --process->forks;
    --process->control->barrier.changes;
  }
  if (child < 0) return child;
  if (process->control == nullptr) {
    if (process->owner == 0) process->owner = sys(SYS_getpid);
    inherit_core_limit();
    forget_inherited_lines();
  }
  Session().change_layout({}, job::kEverywhere, [] { return 0; });
  return child;
}

bool before_clone(uint64_t flags, uintptr_t child_id) {
  if ((flags & CLONE_CHILD_CLEARTID) != 0) keep_thread_id(child_id);
  before_new_namespaces(static_cast<long>(flags));
  const bool forks = (flags & CLONE_VM) == 0;
  // A stub needs the thread's own storage. Such a child may share its parent's, or have none.
  if (!forks) end_lines();
  if ((flags & (CLONE_VM | CLONE_THREAD | CLONE_VFORK)) == CLONE_VM) {
    before_sharing_memory();
    before_borrower();
  }
  forks ? before_fork() : attach_now();
  return forks;
}

long on_clone(uint64_t flags, uintptr_t stack, uintptr_t parent_id, uintptr_t child_id, long tls) {
  const bool forks = before_clone(flags, child_id);
  const long child =
      call_and_return(static_cast<long>(flags), static_cast<long>(stack),
                      static_cast<long>(parent_id), static_cast<long>(child_id), tls, SYS_clone);
  return forks ? after_fork(child) : child;
}

// Programs ask whether the kernel has the call by making one that cannot succeed.
long on_clone3(const uint64_t* request, size_t bytes) {
  constexpr size_t kChildId = offsetof(clone_args, child_tid) / sizeof *request;
  const bool forks = bytes >= CLONE_ARGS_SIZE_VER0 && is_readable(request) &&
                     is_readable(request + kChildId) && before_clone(*request, request[kChildId]);
  const long child = call_and_return(reinterpret_cast<long>(request), static_cast<long>(bytes), 0,
                                     0, 0, SYS_clone3);
  return forks ? after_fork(child) : child;
}

}  // namespace pagelend::agent
