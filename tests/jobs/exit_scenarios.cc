// A process whose last thread ends only itself, or that ends at a bad moment.

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

int status_of_clone(int (*body)(void*), void* argument = nullptr) {
  const int status = status_of(clone(body, map(kMiB) + kMiB, SIGCHLD, argument));
  EXPECT(WIFEXITED(status));
  return WEXITSTATUS(status);
}

}  // namespace

SCENARIO(clone_child_returns) {
  char* memory = filled(kOverflow, 1);
  EXPECT(status_of_clone([](void* seen) { return holds(seen, kOverflow, 1) ? 7 : 1; }, memory) ==
         7);
}

SCENARIO(clone_child_returns_without_proc) {
  churn();
  const auto body = [](void* /*unused*/) {
    const rlimit none{};
    return setrlimit(RLIMIT_NOFILE, &none) == 0 ? 7 : 1;
  };
  EXPECT(status_of_clone(body) == 7);
}

SCENARIO(clone_child_returns_before_its_thread) {
  auto* finished = reinterpret_cast<bool*>(map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS));
  const auto body = [](void* flag) {
    std::thread([flag] {
      churn();
      *static_cast<bool*>(flag) = true;
    }).detach();
    return 0;
  };
  EXPECT(status_of_clone(body, finished) == 0 && *finished);
}

SCENARIO(only_thread_exits) {
  churn();
  EXPECT(status_of(start_child([] { syscall(SYS_exit, 7); })) == W_EXITCODE(7, 0));
  const SystemCall raw_call = from_library();
  const auto exit_raw = [&] { raw_call(SYS_exit, reinterpret_cast<void*>(9), 0, 0, 0, 0); };
  EXPECT(status_of(start_child(exit_raw)) == W_EXITCODE(9, 0));
}

// The threads keep the agent's thread waiting for the node, or for a lock whose holder does.
SCENARIO(keep_unmapping_after_a_fork) {
  char* memory = filled(kOverflow, 1);
  const pid_t child = start_child([] { pause(); });
  dprintf(STDOUT_FILENO, "ready %d\nchild %d\n", getpid(), child);
  for (int i = 0; i < 4; ++i) {
    std::thread([] {
      for (;;) munmap(filled(8 * kHalf, 2), 8 * kHalf);
    }).detach();
  }
  for (;; sched_yield()) EXPECT(holds(memory, kOverflow, 1));
}

// The node reads a parent's mappings while that is in fork. With many, the signal comes meanwhile.
SCENARIO(workers_are_killed_inside_fork) {
  char* memory = filled(kOverflow, 1);
  EXPECT(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
  for (int made = 0; made < 2000; ++made) map(kHalf, PROT_READ, MAP_SHARED | MAP_ANONYMOUS);
  for (int round = 0; round < 60; ++round) {
    const pid_t worker = start_child([] {
      alarm(60);
      for (;;) in_child([] {});
    });
    // A plain fork does not wait, so it is never seen.
    for (int call = 0; is_job() && call != SYS_clone;) {
      std::ifstream("/proc/" + std::to_string(worker) + "/syscall") >> call;
    }
    usleep(round * 100);
    EXPECT(kill(worker, SIGTERM) == 0 && status_of(worker) == SIGTERM);
    for (int status = 0; wait(&status) > 0;) EXPECT(status == 0);
  }
  EXPECT(holds(memory, kOverflow, 1));
}
