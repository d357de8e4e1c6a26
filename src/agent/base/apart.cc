#include "agent/base/apart.h"

#include <linux/close_range.h>
#include <sched.h>

#include "agent/attaching/passage.h"
#include "agent/attaching/tracing.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

constinit Found<char, find_libc_variable> has_one_thread("__libc_single_threaded");
constinit Found<decltype(clone), find_in_libc> libc_clone("clone");

struct Errand {
  void (*work)(const void*);
  const void* argument;
  int kept;
};

// The kernel tells of a thread's end before it closes what that has open.
int run_errand(void* argument) {
  const Errand& errand = *static_cast<const Errand*>(argument);
  const bool has_own_table = leave_programs_descriptors(errand.kept);
  errand.work(errand.argument);
  if (has_own_table) sys(SYS_close_range, 0, ~0U, 0);
  return 0;
}

// The thread has the rest of this one's stack. A wait by CLONE_VFORK could not be stopped.
[[gnu::noinline]] bool run_on_new_thread(Errand errand) {
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                         CLONE_SYSVSEM | CLONE_CHILD_CLEARTID;
  constexpr size_t kWaitersStackBytes = 768;
  const SignalsBlocked signals;
  std::atomic<uint32_t> runs = 1;
  char* stack = static_cast<char*>(__builtin_frame_address(0)) - kWaitersStackBytes;
  const int error = errno;
  const int thread = libc_clone.get()(run_errand, stack, kFlags | flags_against_tracer(), &errand,
                                      nullptr, nullptr, &runs);
  if (thread < 0) {
    errno = error;
    return false;
  }
  while (runs != 0) sys(SYS_futex, &runs, FUTEX_WAIT, 1, nullptr);
  return true;
}

}  // namespace

bool has_other_threads() {
  return process != nullptr && process->control != nullptr &&
         (has_one_thread.get() == nullptr || *has_one_thread.get() == 0);
}

void run_apart(void (*work)(const void*), const void* argument, int kept) {
  if (!has_other_threads() || !may_open_files() || borrows_memory() ||
      !run_on_new_thread({work, argument, kept})) {
    work(argument);
  }
}

bool leave_programs_descriptors(int kept) {
  const auto [low, high] = std::minmax({kept, passage_to_node()});
  if (failed(sys(SYS_close_range, high + 1, ~0U, CLOSE_RANGE_UNSHARE))) return false;
  if (high > low + 1) sys(SYS_close_range, low + 1, high - 1, 0);
  if (low > 0) sys(SYS_close_range, 0, low - 1, 0);
  return true;
}

}  // namespace pagelend::agent
