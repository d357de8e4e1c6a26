#include "agent/lines/line_hooks.h"

#include <asm/prctl.h>
#include <sys/shm.h>

#include "agent/files/raw_reads.h"
#include "agent/files/stand_in.h"
#include "agent/hooks/core_limit.h"
#include "agent/lines/handlers.h"
#include "agent/lines/lines.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

constinit Found<decltype(sigaction), find_in_libc> inner_sigaction("__libc_sigaction");

// libc keeps the first two real-time signals for itself.
int on_sigaction(int number, const struct sigaction* action, struct sigaction* before) {
  if (number == __SIGRTMIN || number == __SIGRTMIN + 1) {
    errno = EINVAL;
    return -1;
  }
  const NewAction change(action != nullptr ? number : 0);
  if (action != nullptr) prepare_lines_for_signal(number, action->sa_handler);
  const int result = inner_sigaction.get()(number, action, before);
  if (result == 0 && before != nullptr) unwrap_handler(number, before->sa_handler);
  return result;
}

}  // namespace

// The kernel tells the node nothing of what a segment replaces. Its size is not known here.
long on_shmat(int segment, uintptr_t address, int flags) {
  if ((flags & SHM_REMAP) != 0) end_lines();
  if ((flags & SHM_EXEC) != 0) before_executable_memory(false);
  const WithoutLines cleared(address != 0 ? Range{address, job::kEverywhere.end} : Range{});
  const WithoutScouts no_reader;
  const SignalsBlocked signals;
  return past_barrier([=] { return pass_filter(SYS_shmat, segment, address, flags); });
}

long on_arch_prctl(int option, uintptr_t address) {
  if (option == ARCH_SET_FS) end_lines();
  return sys(SYS_arch_prctl, option, address);
}

long on_rt_sigaction(int number, const void* action, void* before, size_t mask_bytes) {
  if (action != nullptr) end_lines();
  const NewAction change(action != nullptr ? number : 0);
  const long result = sys(SYS_rt_sigaction, number, action, before, mask_bytes);
  if (result == 0 && before != nullptr) unwrap_handler(number, *static_cast<sighandler_t*>(before));
  return result;
}

long on_getrlimit(int resource, rlimit* limit) {
  return limit != nullptr ? on_prlimit(0, resource, nullptr, limit) : -EFAULT;
}

long on_setrlimit(int resource, const rlimit* limit) {
  return on_prlimit(0, resource, limit, nullptr);
}

long on_prlimit(int pid, int resource, const rlimit* limit, rlimit* before) {
  if (resource == RLIMIT_CORE) return on_core_limit(pid, limit, before);
  // Without a descriptor it could neither see the kernel's count of its reads nor tell the node.
  if (resource == RLIMIT_NOFILE && limit != nullptr && is_readable(&limit->rlim_cur) &&
      limit->rlim_cur == 0) {
    expect_raw_reads();
  }
  const auto set = [=] { return sys(SYS_prlimit64, pid, resource, limit, before); };
  const WithoutScouts within(
      limit != nullptr &&
      (resource == RLIMIT_AS || resource == RLIMIT_NPROC || resource == RLIMIT_NOFILE));
  const long result = set();
  if (limit != nullptr && resource == RLIMIT_DATA) fit_stand_ins_to_limit();
  if (limit != nullptr) fit_lines_to_limits();
  return result;
}

Redirect sigaction_redirect() {
  if (inner_sigaction.get() != nullptr) expect_every_new_action();
  return {inner_sigaction.get() != nullptr ? "sigaction" : "",
          reinterpret_cast<void*>(on_sigaction)};
}

}  // namespace pagelend::agent
