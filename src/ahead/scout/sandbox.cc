#include "ahead/scout/sandbox.h"

#include <grp.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <memory>

#include "os/fd.h"

namespace pagelend::ahead {
namespace {

constexpr uid_t kNobody = 65534;
constexpr rlim_t kMaxWritable = rlim_t{160} << 20U;

void drop_privileges() {
  const rlimit writable{kMaxWritable, kMaxWritable};
  must(setrlimit(RLIMIT_DATA, &writable), "cannot limit memory");
  if (geteuid() == 0) {
    must(setgroups(0, nullptr), "cannot leave root's groups");
    must(setresgid(kNobody, kNobody, kNobody), "cannot leave root's group");
    must(setresuid(kNobody, kNobody, kNobody), "cannot give up root");
  }
  // Nobody else may look into this process, and a job's code that spins ends with the daemon.
  must(prctl(PR_SET_DUMPABLE, 0), "cannot forbid core dumps");
  must(prctl(PR_SET_PDEATHSIG, SIGKILL), "cannot follow the daemon");
}

/// libseccomp returns errors in place of setting errno.
void must_filter(int result) {
  errno = -result;
  must(result, "cannot restrict system calls");
}

}  // namespace

void enter_sandbox(int socket, int listener, int span, std::initializer_list<int> files) {
  drop_privileges();
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_KILL_PROCESS),
                                                      seccomp_release);
  const auto allow_if = [&](int call, unsigned argument, scmp_datum_t value) {
    const scmp_arg_cmp condition{argument, SCMP_CMP_EQ, value, 0};
    must_filter(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, call, 1, &condition));
  };
  for (const int file : files) allow_if(SCMP_SYS(pread64), 0, file);
  allow_if(SCMP_SYS(recvfrom), 0, socket);
  allow_if(SCMP_SYS(recvmsg), 0, socket);
  allow_if(SCMP_SYS(mmap), 2, PROT_READ);
  allow_if(SCMP_SYS(sendto), 0, socket);
  allow_if(SCMP_SYS(mmap), 3, MAP_PRIVATE | MAP_ANONYMOUS);
  allow_if(SCMP_SYS(ioctl), 0, listener);
  allow_if(SCMP_SYS(fallocate), 0, span);
  for (const int call : {SCMP_SYS(clock_gettime), SCMP_SYS(ppoll), SCMP_SYS(close), SCMP_SYS(brk),
                         SCMP_SYS(munmap), SCMP_SYS(mincore), SCMP_SYS(exit_group)}) {
    must_filter(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, call, 0, nullptr));
  }
  must_filter(seccomp_load(filter.get()));
}

}  // namespace pagelend::ahead
