#include "os/time_slice.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pagelend {

void ask_for_short_time_slices() {
  constexpr __u64 kSliceNs = 500'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, getpid(), &attributes, sizeof attributes, 0) != 0) return;
  attributes.sched_flags |= SCHED_FLAG_RESET_ON_FORK;
  attributes.sched_runtime = kSliceNs;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace pagelend
