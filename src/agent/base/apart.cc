#include "agent/base/apart.h"

#include <sched.h>

#include "agent/attaching/passage.h"
#include "agent/attaching/tracing.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

constinit Found<char, find_libc_variable> has_one_thread("__libc_single_threaded");
constinit Found<decltype(clone), find_in_libc> libc_clone("clone");

// It gets the number that it has in the program's table. A filter may kill for the call.
bool borrow(int fd) {
  if (fd < 0) return true;
  if (may_have_foreign_filter()) return false;
  const long self = sys(SYS_pidfd_open, process->pid, 0);
  const long taken = take_descriptor(self, fd);
  sys(SYS_close, self);
  if (taken == fd) return true;
  const long placed = sys(SYS_dup2, taken, fd);
  sys(SYS_close, taken);
  return placed == fd;
}

// The kernel tells of a thread's end before it closes what that has open. The caller may have
// another table than the first thread.
int run_errand(void* /*unused*/) {
  Errand& errand = process->errand;
  errand.is_done = !failed(sys(SYS_close_range, 0, ~0U, 0)) && borrow(errand.kept) &&
                   identity_of(errand.kept) == errand.file && borrow(passage_to_node());
  while (errand.waits != 0) sys(SYS_futex, &errand.waits, FUTEX_WAIT_PRIVATE, 1, nullptr);
  if (errand.is_done) errand.work(errand.argument);
  sys(SYS_close_range, 0, ~0U, 0);
  return 0;
}

}  // namespace

bool has_other_threads() {
  return process->control != nullptr &&
         (has_one_thread.get() == nullptr || *has_one_thread.get() == 0);
}

void run_apart(const Session& session, void (*work)(const void*), const void* argument, int kept) {
  if (!has_other_threads() || !may_open_files() || borrows_memory() || libc_clone.get() == nullptr)
    return work(argument);
  Errand& errand = process->errand;
  errand.work = work;
  errand.argument = argument;
  errand.kept = kept;
  errand.file = identity_of(kept);
  errand.storage = __builtin_thread_pointer();
  errand.is_done = false;
  errand.runs = 1;
  errand.waits = 1;
  errand.is_wanted = true;
  session.call(job::Call::Kind::wake_agent, {});
  errand.waits = 0;
  sys(SYS_futex, &errand.waits, FUTEX_WAKE_PRIVATE, 1);
  while (errand.runs != 0) sys(SYS_futex, &errand.runs, FUTEX_WAIT, 1, nullptr);
  if (!errand.is_done) work(argument);
}

void start_errand() {
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM |
                         CLONE_SETTLS | CLONE_CHILD_CLEARTID;
  Errand& errand = process->errand;
  if (!errand.is_wanted.exchange(false) ||
      libc_clone.get()(run_errand, std::end(errand.stack), kFlags | flags_against_tracer(), nullptr,
                       nullptr, errand.storage, &errand.runs) >= 0) {
    return;
  }
  errand.runs = 0;
  sys(SYS_futex, &errand.runs, FUTEX_WAKE, 1);
}

}  // namespace pagelend::agent
