#include "agent/guards.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include "agent/launchers.h"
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
bool install_filter() {
  sock_filter filter[] = {
      load(offsetof(seccomp_data, nr)),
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

bool pay_for_filter() {
  sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  return install_filter();
}

void end_job_if_a_ring_is_unrestricted() {
  if (!has_unrestricted_ring()) return;
  const Link link;
  link.send({.kind = job::Kind::unrestricted_ring});
  link.receive();
  kill_self();
}

}  // namespace

long install_guard(Range range) {
  return sys(SYS_madvise, range.start, range.bytes(), kInstallGuard, kPassword);
}

long take_descriptor(long pidfd, int fd, unsigned flags) {
  return sys(SYS_pidfd_getfd, pidfd, fd, flags, kPassword);
}

bool try_to_refuse_raw_guards() {
  if (!kernel_takes_raw_guards()) return true;
  const bool installed = install_filter() || (!is_launcher() && pay_for_filter());
  if (installed) end_job_if_a_ring_is_unrestricted();
  return installed;
}

bool refuse_raw_guards() {
  const std::scoped_lock lock(process->filter);
  if (process->control->needs_filter == 0) return true;
  if (!pay_for_filter()) return false;
  end_job_if_a_ring_is_unrestricted();
  process->control->needs_filter = 0;
  return true;
}

bool has_paid_for_filter() {
  return sys(SYS_prctl, PR_GET_NO_NEW_PRIVS) == 1 && install_guard({}) == 0;
}

}  // namespace pagelend::agent
