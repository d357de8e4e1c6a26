// Ways in which programs start other processes.

#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

char* inherited = nullptr;

int use_inherited(void* /*unused*/) {
  EXPECT(holds(inherited, kOverflow, 1));
  fill(inherited, kOverflow, 2);
  EXPECT(holds(inherited, kOverflow, 2) && (!is_job() || resident_bytes() < 24 * kMiB));
  _exit(0);
}

}  // namespace

SCENARIO(every_kind_of_fork) {
  inherited = filled(kOverflow, 1);
  const std::function<pid_t()> forks[] = {
      fork, _Fork, [] { return static_cast<pid_t>(syscall(SYS_fork)); },
      [] { return clone(use_inherited, map(kMiB) + kMiB, SIGCHLD, nullptr); }};
  for (const auto& start : forks) {
    const pid_t child = start();
    if (child == 0) use_inherited(nullptr);
    EXPECT(status_of(child) == 0);
  }
  EXPECT(holds(inherited, kOverflow, 1));
}

SCENARIO(fork_and_write_everything) {
  char* memory = filled(kOverflow, 1);
  const pid_t child = start_child([&] {
    EXPECT(!is_job() || resident_bytes() < 12 * kMiB);
    fill(memory, kOverflow, 2);
    EXPECT(holds(memory, kOverflow, 2));
  });
  fill(memory, kOverflow, 3);
  EXPECT(status_of(child) == 0 && holds(memory, kOverflow, 3));
}

SCENARIO(parents_exit_at_once) {
  int ends[2];
  EXPECT(pipe(ends) == 0);
  in_child([&] {
    char* memory = filled(kOverflow, 1);
    for (int generation = 0; generation < 40; ++generation) {
      fill(memory, kMiB, 1);
      madvise(memory, kMiB, MADV_PAGEOUT);
      if (fork() != 0) _exit(0);
      EXPECT(holds(memory, kMiB, 1));
    }
    EXPECT(holds(memory, kOverflow, 1) && write(ends[1], "!", 1) == 1);
  });
  char byte = 0;
  EXPECT(close(ends[1]) == 0 && read(ends[0], &byte, 1) == 1);
}

SCENARIO(spawn_with_evicted_arguments) {
  char* word = map(kHalf);
  std::memcpy(word, "overflow", 9);
  char* const arguments[] = {word, word, nullptr};
  char* const no_environment[] = {nullptr};
  churn();
  pid_t child = 0;
  EXPECT(posix_spawn(&child, "/proc/self/exe", nullptr, nullptr, arguments, no_environment) == 0);
  EXPECT(status_of(child) == 0);
  child = vfork();  // NOLINT(*vfork*, bugprone-unsafe-functions)
  if (child == 0) _exit(execv("/proc/self/exe", arguments));
  EXPECT(status_of(child) == 0);
}

SCENARIO(changes_its_user) {
  inherited = filled(kOverflow, 1);
  EXPECT(geteuid() != 0 || setuid(65534) == 0);
  in_child([] { use_inherited(nullptr); });
  use_inherited(nullptr);
}

SCENARIO(asks_to_merge_equal_pages) {
  constexpr int kSetMerge = 67;
  constexpr int kGetMerge = 68;
  churn();
  prctl(kSetMerge, 1, 0, 0, 0);
  EXPECT(!is_job() || prctl(kGetMerge, 0, 0, 0, 0) != 1);
  syscall(SYS_prctl, kSetMerge, 1, 0, 0, 0);
  EXPECT(!is_job() || prctl(kGetMerge, 0, 0, 0, 0) != 1);
}

SCENARIO(children_are_killed_as_they_start) {
  churn();
  for (useconds_t round = 0; round < 1500; ++round) {
    const pid_t child = start_child(pause);
    for (useconds_t spin = 0; spin < round % 60; ++spin) std::ignore = resident_bytes();
    EXPECT(kill(child, SIGKILL) == 0 && status_of(child) != 0);
  }
}

namespace {

// Checks evicted pages once its input has ended, and then waits to be killed.
int outlive_without_agent(void* /*unused*/) {
  static char text[32];
  EXPECT(write(STDOUT_FILENO, text, snprintf(text, sizeof text, "ready %d\n", getpid())) > 0);
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0 && holds(inherited, kOverflow, 1));
  for (;;) pause();
}

}  // namespace

SCENARIO(wait_in_a_raw_child) {
  inherited = filled(kOverflow, 1);
  if (from_library()(SYS_fork, nullptr, 0, 0, 0, 0) == 0) outlive_without_agent(nullptr);
  _exit(0);
}

SCENARIO(wait_in_a_child_that_shares_memory) {
  inherited = filled(kOverflow, 1);
  EXPECT(clone(outlive_without_agent, map(kMiB) + kMiB, CLONE_VM | SIGCHLD, nullptr) > 0);
  // An exit in the middle of an eviction would end the job.
  usleep(300'000);
  _exit(0);
}
