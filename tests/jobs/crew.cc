// Several of the agent's threads evict at once. These need a node of 384 MB.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

/// So many victims at once get all the threads that the node allows.
constexpr size_t kBytes = 48 * kMiB;

std::vector<std::filesystem::path> folders_of_helpers() {
  std::vector<std::filesystem::path> folders;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == "pagelend-evict") folders.push_back(task.path());
  }
  return folders;
}

size_t helpers() { return folders_of_helpers().size(); }

/// The process has overflowed its node, and so is paged.
char* paged_memory() {
  constexpr size_t kBallast = 400 * kMiB;
  EXPECT(munmap(std::memset(map(kBallast), 0, kBallast), kBallast) == 0);
  return filled(kBytes, 1);
}

void page_out(char* memory) {
  for (const size_t goal = resident_bytes() - kBytes * 3 / 4; resident_bytes() > goal; usleep(2000))
    EXPECT(madvise(memory, kBytes, MADV_PAGEOUT) == 0);
}

// Scattered counts, whose pages leave as patches, go on while a pipe holds other pages.
SCENARIO(crew_loses_no_write) {
  constexpr size_t kHeld = 16;
  char* memory = paged_memory();
  int ends[2];
  EXPECT(pipe(ends) == 0);
  for (size_t i = 0; i < kHeld; ++i) {
    const iovec held{memory + i * (kBytes / kHeld), 1};
    EXPECT(vmsplice(ends[1], &held, 1, 0) == 1);
  }
  const auto word = [memory](uint64_t step) -> uint64_t& {
    return reinterpret_cast<uint64_t*>(memory)[word_of(step, step) % (kBytes / 8)];
  };
  uint64_t steps = 0;
  for (int round = 0; round < 5; ++round) {
    const std::jthread counter([&] {
      for (int i = 0; i < 1000; ++i, usleep(1)) ++word(++steps);
    });
    page_out(memory);
    EXPECT(round > 0 || helpers() == 2);
    for (size_t at = 0; at < kBytes; at += kHalf) std::ignore = std::atomic_ref(memory[at]).load();
  }
  for (; steps > 0; --steps) --word(steps);
  EXPECT(holds(memory, kBytes, 1));
  for (size_t i = 0; i < kHeld; ++i) {
    char seen = 0;
    const char written = ++memory[i * (kBytes / kHeld)];
    EXPECT(read(ends[0], &seen, 1) == 1 && seen == written);
  }
}

// The rest of the backlog may get new helpers at once, which have the new rights.
SCENARIO(crew_keeps_no_rights) {
  char* memory = paged_memory();
  page_out(memory);
  const auto before = folders_of_helpers();
  EXPECT(before.size() == 2 && setgid(getgid()) == 0);
  // A thread that has exited may be listed for a while, without memory.
  for (const auto& folder : before) {
    size_t pages = 0;
    std::ifstream(folder / "statm") >> pages;
    EXPECT(pages == 0);
  }
  EXPECT(holds(memory, kBytes, 1));
}

// A change of identity dismisses whatever helpers there are.
SCENARIO(crew_goes_before_a_filter) {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  char* memory = paged_memory();
  page_out(memory);
  EXPECT(helpers() == 2 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter) == 0);
  EXPECT(setgid(getgid()) == 0 && holds(memory, kBytes, 1));
}

SCENARIO(crew_leaves_scarce_tasks_alone) {
  const rlimit few{1000, 1000};
  EXPECT(setrlimit(RLIMIT_NPROC, &few) == 0);
  page_out(paged_memory());
  EXPECT(helpers() == 0);
}

SCENARIO(crew_outlives_no_thread) {
  page_out(paged_memory());
  EXPECT(helpers() == 2);
  syscall(SYS_exit, 7);
}

SCENARIO(crew_is_stopped_at_work) {
  char* memory = paged_memory();
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  EXPECT(madvise(memory, kBytes, MADV_PAGEOUT) == 0);
  while (is_present(memory + kBytes / 8)) sched_yield();
  EXPECT(helpers() == 2 && raise(SIGSTOP) == 0 && holds(memory, kBytes, 1));
}

}  // namespace
