// Each crashes, or starts a program that does.

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "kit.h"

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

constexpr rlimit kAnyCore{RLIM_INFINITY, RLIM_INFINITY};

/// Word i of the table is i + (2 << 32). It is in the same place each time.
char* make_table(size_t bytes = kOverflow) {
  char* table = reinterpret_cast<char*>(uintptr_t{1} << 44U);
  EXPECT(mmap(table, bytes, kReadWrite, kAnonymous, -1, 0) == table);
  for (size_t i = 0; i < bytes / 8; ++i)
    reinterpret_cast<volatile uint64_t*>(table)[i] = i + (uint64_t{2} << 32U);
  return table;
}

bool is_limit(rlim_t soft, rlim_t hard) {
  rlimit seen[4] = {};
  EXPECT(getrlimit(RLIMIT_CORE, seen) == 0);
  EXPECT(prlimit(getpid(), RLIMIT_CORE, nullptr, seen + 1) == 0);
  EXPECT(syscall(SYS_getrlimit, RLIMIT_CORE, seen + 2) == 0);
  EXPECT(syscall(SYS_prlimit64, 0, RLIMIT_CORE, nullptr, seen + 3) == 0);
  return std::ranges::all_of(
      seen, [=](rlimit each) { return each.rlim_cur == soft && each.rlim_max == hard; });
}

void expect_crash(pid_t child, bool has_core) {
  const int status = status_of(child);
  EXPECT(WIFSIGNALED(status) && (WCOREDUMP(status) != 0) == has_core);
}

SCENARIO(crash) {
  make_table();
  std::abort();
}

SCENARIO(crash_while_it_fits) {
  make_table(4 * kMiB);
  std::abort();
}

SCENARIO(crash_as_the_first_page_leaves) {
  char* table = make_table(kMiB);
  madvise(table, kMiB, MADV_PAGEOUT);
  for (char* more = map(kOverflow); is_present(table); more += kHalf) *more = 1;
  __builtin_trap();
}

SCENARIO(crash_with_a_mapped_file) {
  const int writer = open("table", O_WRONLY | O_CREAT, 0644);
  EXPECT(pwrite(writer, "x", 1, kOverflow - 1) == 1 && close(writer) == 0);
  EXPECT(map(kOverflow, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY))[kOverflow - 1] == 'x');
  std::abort();
}

SCENARIO(crash_in_a_forked_child) {
  make_table();
  expect_crash(start_child(std::abort), false);
}

SCENARIO(crash_in_a_child_of_a_raw_fork) {
  const SystemCall call = from_library();
  make_table();
  const auto child = static_cast<pid_t>(call(SYS_fork, nullptr, 0, 0, 0, 0));
  if (child == 0) __builtin_trap();
  expect_crash(child, false);
}

SCENARIO(crash_in_an_earlier_child_that_shares_the_memory) {
  static std::atomic<bool> is_due;
  alignas(16) static char stack[16 * kHalf];
  const auto crash = [](void* /*unused*/) -> int {
    while (!is_due) sched_yield();
    __builtin_trap();
  };
  const pid_t child = clone(crash, std::end(stack), CLONE_VM | SIGCHLD, nullptr);
  make_table();
  EXPECT(prctl(PR_GET_DUMPABLE) == 1);
  is_due = true;
  expect_crash(child, false);
}

int status_of_earlier_child_of_vfork(void (*act)()) {
  static std::atomic<bool> has_begun;
  static std::atomic<bool> is_due;
  const std::jthread filler([] {
    while (!has_begun) usleep(1000);
    make_table();
    is_due = true;
  });
  // NOLINTBEGIN(*.vfork,*.Vfork,*-unsafe-functions)
  const pid_t child = vfork();
  if (child == 0) {
    for (has_begun = true; !is_due;) usleep(1000);
    act();
    __builtin_trap();
  }
  // NOLINTEND(*.vfork,*.Vfork,*-unsafe-functions)
  return status_of(child);
}

SCENARIO(crash_in_an_earlier_child_of_vfork) {
  const int status = status_of_earlier_child_of_vfork([] {});
  EXPECT(WIFSIGNALED(status));
}

SCENARIO(exec_in_an_earlier_child_of_vfork) {
  const auto start = [] { execl("/bin/sh", "sh", "-c", "ulimit -c", nullptr); };
  EXPECT(status_of_earlier_child_of_vfork(start) == 0);
}

SCENARIO(crash_in_a_child_of_vfork_with_its_own_limit) {
  make_table();
  alignas(16) static char stack[16 * kHalf];
  const auto crash = [](void* /*unused*/) -> int {
    const rlimit limit{kOverflow, RLIM_INFINITY};
    EXPECT(setrlimit(RLIMIT_CORE, &limit) == 0 && is_limit(kOverflow, RLIM_INFINITY));
    __builtin_trap();
  };
  expect_crash(clone(crash, std::end(stack), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr), false);
  EXPECT(is_limit(RLIM_INFINITY, RLIM_INFINITY));
}

SCENARIO(crash_after_setting_its_limit) {
  make_table();
  EXPECT(is_limit(RLIM_INFINITY, RLIM_INFINITY));
  rlimit limit{0, RLIM_INFINITY};
  EXPECT(setrlimit(RLIMIT_CORE, &limit) == 0 && is_limit(0, RLIM_INFINITY));
  limit = {kMiB, RLIM_INFINITY};
  EXPECT(prlimit(0, RLIMIT_CORE, &limit, &limit) == 0 && limit.rlim_cur == 0);
  limit = {2, 1};
  EXPECT(setrlimit(RLIMIT_CORE, &limit) == -1 && errno == EINVAL);
  EXPECT(syscall(SYS_setrlimit, RLIMIT_CORE, 8) == -1 && errno == EFAULT);
  EXPECT(is_limit(kMiB, RLIM_INFINITY));
  limit = {kOverflow, 2 * kOverflow};
  EXPECT(syscall(SYS_setrlimit, RLIMIT_CORE, &limit) == 0 && is_limit(kOverflow, 2 * kOverflow));
  EXPECT(prctl(PR_GET_DUMPABLE) == 1);
  std::abort();
}

SCENARIO(crash_after_raising_its_limit_by_a_threads_id) {
  make_table();
  std::thread([] {
    EXPECT(prlimit(gettid(), RLIMIT_CORE, &kAnyCore, nullptr) == 0);
    std::abort();
  }).join();
}

SCENARIO(crash_after_forbidding_cores) {
  make_table();
  const rlimit none{};
  EXPECT(setrlimit(RLIMIT_CORE, &none) == 0 && is_limit(0, 0));
  std::abort();
}

SCENARIO(crash_after_becoming_undumpable) {
  make_table();
  EXPECT(prctl(PR_SET_DUMPABLE, 0) == 0);
  std::abort();
}

SCENARIO(crash_after_a_failed_exec) {
  make_table();
  EXPECT(execl("./missing", "missing", nullptr) == -1);
  std::abort();
}

// As a search of the PATH does.
SCENARIO(crash_while_a_thread_tries_missing_programs) {
  const SystemCall call = from_library();
  make_table();
  static std::atomic<bool> has_tried;
  std::thread([] {
    for (int left = 5000; left > 0; --left) execl("./missing", "missing", nullptr);
    has_tried = true;
  }).detach();
  while (!has_tried) {
    rlimit real{};
    call(SYS_getrlimit, reinterpret_cast<void*>(RLIMIT_CORE), reinterpret_cast<long>(&real), 0, 0,
         0);
    EXPECT(real.rlim_cur == 1 || geteuid() == 0);
  }
  std::abort();
}

// The kernel opens the file inside exec, and waits there for this process to give up its lease.
SCENARIO(crash_inside_exec) {
  make_table();
  close(open("held", O_WRONLY | O_CREAT, 0755));
  EXPECT(signal(SIGIO, SIG_IGN) != SIG_ERR);
  EXPECT(fcntl(open("held", O_RDONLY), F_SETLEASE, F_WRLCK) == 0);
  static std::atomic<pid_t> thread;
  std::thread([] {
    thread = gettid();
    execl("./held", "held", nullptr);
  }).detach();
  for (int call = 0; call != SYS_execve; usleep(1000))
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/syscall") >> call;
  std::abort();
}

SCENARIO(crash_right_after_a_raw_lowering) {
  const SystemCall call = from_library();
  make_table();
  const rlimit none{};
  const auto limit = reinterpret_cast<long>(&none);
  EXPECT(call(SYS_prlimit64, nullptr, RLIMIT_CORE, limit, 0, 0) == 0);
  EXPECT(call(SYS_setrlimit, reinterpret_cast<void*>(RLIMIT_CORE), limit, 0, 0, 0) == 0);
  std::abort();
}

SCENARIO(crash_right_after_a_raw_raise) {
  const SystemCall call = from_library();
  make_table();
  EXPECT(call(SYS_setrlimit, reinterpret_cast<void*>(RLIMIT_CORE),
              reinterpret_cast<long>(&kAnyCore), 0, 0, 0) == (geteuid() == 0 ? 0 : -EPERM));
  std::abort();
}

SCENARIO(exec_a_script_that_sets_its_limit) {
  make_table();
  execl("/bin/sh", "sh", "-ec", "ulimit -c unlimited; ulimit -c; grep core /proc/$$/limits",
        nullptr);
}

SCENARIO(exec_a_program_that_crashes) {
  make_table();
  execl("./crash", "crash", nullptr);
}

SCENARIO(fork_a_program_that_crashes) {
  make_table();
  expect_crash(start_child([] { execl("./crash", "crash", nullptr); }), true);
}

SCENARIO(spawn_a_program_that_crashes) {
  make_table();
  char path[] = "./crash";
  char* const words[] = {path, nullptr};
  pid_t child = 0;
  EXPECT(posix_spawn(&child, path, nullptr, nullptr, words, environ) == 0);
  expect_crash(child, true);
}

SCENARIO(wait_to_crash) {
  make_table();
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::getchar();
  EXPECT(setrlimit(RLIMIT_CORE, &kAnyCore) == 0);
  std::abort();
}

}  // namespace
