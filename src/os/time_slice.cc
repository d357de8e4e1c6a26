#include "os/time_slice.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace pagelend {
namespace {

bool ask_for(__u64 slice_ns, int more_priority) {
  constexpr int kLeastNice = -20;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, getpid(), &attributes, sizeof attributes, 0) != 0) return false;
  attributes.sched_flags |= SCHED_FLAG_RESET_ON_FORK;
  attributes.sched_runtime = slice_ns;
  attributes.sched_nice = std::max(attributes.sched_nice - more_priority, kLeastNice);
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

}  // namespace

void ask_for_short_time_slices() { ask_for(500'000, 0); }

void ask_for_precedence() {
  if (!ask_for(100'000, 10)) ask_for(100'000, 0);
}

}  // namespace pagelend
