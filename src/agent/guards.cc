#include "agent/guards.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <cstring>

#include "agent/folder.h"
#include "agent/link.h"
#include "agent/process.h"
#include "agent/ring_census.h"
#include "agent/rings.h"

namespace pagelend::agent {
namespace {

/// It goes in the fourth argument, which neither madvise nor pidfd_getfd has.
constexpr uint32_t kPassword = 0x706c6e64;
/// madvise, as `int $0x80` calls it.
constexpr uint32_t kMadviseOf32Bits = 219;

bool kernel_takes_raw_guards() { return advise({}, kInstallGuard) == 0; }

constexpr sock_filter load(size_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset));
}

constexpr sock_filter skip(uint32_t value, uint8_t if_equal, uint8_t otherwise) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, otherwise);
}

// The kernel remembers which calls pass on their number alone, and does not run it for those.
// A filter that comes late also refuses rings that are entered without a descriptor, since the
// census cannot find one that was made before.
bool install_filter(bool is_late) {
  sock_filter filter[] = {
      load(offsetof(seccomp_data, nr)),
      skip(SYS_io_uring_enter, is_late ? 0 : 4, 4),
      load(offsetof(seccomp_data, args[3])),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, IORING_ENTER_REGISTERED_RING, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),

      skip(SYS_pidfd_getfd, 0, 4),
      load(offsetof(seccomp_data, args[3])),
      skip(kPassword, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),

      skip(SYS_io_uring_setup, 0, 5),
      load(offsetof(seccomp_data, args[1])),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 7),
      skip(RingRequest::kMisalignment, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),

      load(offsetof(seccomp_data, arch)),
      skip(AUDIT_ARCH_I386, 0, 2),
      load(offsetof(seccomp_data, nr)),
      skip(kMadviseOf32Bits, 5, 2),
      load(offsetof(seccomp_data, nr)),
      skip(SYS_madvise, 3, 0),
      skip(SYS_process_madvise, 0, 7),
      load(offsetof(seccomp_data, args[3])),
      skip(kInstallGuard, 4, 5),
      load(offsetof(seccomp_data, args[3])),
      skip(kPassword, 3, 0),
      load(offsetof(seccomp_data, args[2])),
      skip(kInstallGuard, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog program{std::size(filter), filter};
  return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
             SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0;
}

/// Negative if the thread has gone.
long user_time_of(pid_t thread) {
  constexpr unsigned kUserTimeOfThread = 5;
  timespec time{};
  const auto clock =
      static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3U | kUserTimeOfThread);
  if (failed(sys(SYS_clock_gettime, clock, &time))) return -1;
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// The file has "running", or the number and the arguments of the call in which the thread sleeps.
bool sleeps_in_another_call(long threads, const char* name) {
  char path[32];
  stpcpy(stpcpy(path, name), "/syscall");
  const long file = sys(SYS_openat, threads, path, O_RDONLY | O_CLOEXEC);
  char text[256] = {};
  const bool known = sys(SYS_read, file, text, sizeof text - 1) > 0 && *text != 'r';
  sys(SYS_close, file);
  const bool advises = std::strncmp(text, "28 ", 3) == 0 || std::strncmp(text, "440 ", 4) == 0;
  const bool gets_ring = std::strncmp(text, "425 ", 4) == 0 || std::strncmp(text, "438 ", 4) == 0;
  return known && !gets_ring && !(advises && std::strstr(text, " 0x66 ") != nullptr);
}

// Some threads never leave the kernel, so it gives up after a second.
void wait_for_thread(long threads, const char* name, pid_t thread) {
  constexpr timespec kPause{.tv_nsec = 250'000};
  constexpr int kMaxPauses = 4000;
  if (thread == sys(SYS_gettid)) return;
  const long before = user_time_of(thread);
  for (int pauses = 0; pauses < kMaxPauses && before >= 0; ++pauses) {
    if (sleeps_in_another_call(threads, name) || user_time_of(thread) != before) return;
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

void end_job_if_a_ring_is_unrestricted() {
  if (!has_unrestricted_ring()) return;
  const Link link;
  link.send({.kind = job::Kind::unrestricted_ring});
  link.receive();
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
}

}  // namespace

long install_guard(Range range) {
  return sys(SYS_madvise, range.start, range.bytes(), kInstallGuard, kPassword);
}

long take_descriptor(long pidfd, int fd, unsigned flags) {
  return sys(SYS_pidfd_getfd, pidfd, fd, flags, kPassword);
}

bool may_enter_rings_by_index() {
  return !kernel_takes_raw_guards() &&
         sys(SYS_io_uring_enter, -1, 0, 0, IORING_ENTER_REGISTERED_RING) != -EACCES;
}

bool try_to_refuse_raw_guards() {
  if (!kernel_takes_raw_guards()) return true;
  if (!install_filter(false)) return false;
  end_job_if_a_ring_is_unrestricted();
  return true;
}

bool refuse_raw_guards() {
  const std::scoped_lock lock(process->filter);
  if (process->control->needs_filter == 0) return true;
  sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  if (!install_filter(true)) return false;
  // A thread may have entered a call just before the filter came.
  for_each_number("/proc/self/task", wait_for_thread);
  end_job_if_a_ring_is_unrestricted();
  process->control->needs_filter = 0;
  return true;
}

bool has_paid_for_filter() {
  return sys(SYS_prctl, PR_GET_NO_NEW_PRIVS) == 1 && install_guard({}) == 0;
}

}  // namespace pagelend::agent
