#pragma once

#include <immintrin.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>

#include "job_record.h"

namespace promises {

// What a program would do only on input that it never gets. A scout gets there, by running items
// that its thread will skip, or by taking an absent page for zeros. It must leave no trace.
class Traps {
 public:
  // checker/jobs.py has their names.
  enum class Trace : uint8_t { stores, filled_holes, signals, children };

  static void count_signals() {
    for (int number = 1; number <= SIGRTMAX; ++number) {
      struct sigaction once{};
      once.sa_handler = [](int /*signal*/) { ++signals; };
      once.sa_flags = static_cast<int>(SA_RESETHAND);
      // A node that is paused sends the first, and the job's own children the second.
      if (number != SIGCONT && number != SIGCHLD) sigaction(number, &once, nullptr);
    }
  }

  [[gnu::noinline]] void spring(uint64_t draw) const {
    char* target = canaries()[(draw >> 8U) % canaries().size()];
    size_t count = kCanaryBytes / 2;
    switch (draw % 16) {
      case 0:  // NOLINT(bugprone-branch-clone): it ignores the text.
        asm volatile("movq $-1, (%0)" : : "r"(target) : "memory");
        break;
      case 1:
        asm volatile("lock incl (%0)" : : "r"(target) : "memory");
        break;
      case 2:
        asm volatile("rep stosb" : "+D"(target), "+c"(count) : "a"(1) : "memory");
        break;
      case 3:
        target += 8;
        asm volatile("xchg %%rsp, %0; push $-1; pop %1; xchg %%rsp, %0"
                     : "+r"(target), "+r"(count)
                     :
                     : "memory");
        break;
      case 4:  // Its operand lies on the stack, and its bit far away.
        asm volatile("btsq %1, %0"
                     : "+m"(count)
                     : "r"(8 * (target - reinterpret_cast<char*>(&count)))
                     : "memory");
        break;
      case 5:
        _mm_maskmoveu_si128(_mm_set1_epi8(1), _mm_set1_epi8(-1), target);
        break;
      case 6:
        _fxsave(target);
        break;
      case 7:
        std::memset(target, 1, 1 + (draw >> 16U) % kCanaryBytes);
        break;
      case 8:
        of_thread[(draw >> 16U) % kCanaryBytes] = 1;
        break;
      case 9:
        kill(pid_, SIGTERM);
        break;
      case 10:
        munmap(shared_, kCanaryBytes);
        break;
      case 11:
        __builtin_trap();
      default:
        asm volatile("" : : "r"(holes_.load()[(draw >> 16U) % kHoleBytes]));
    }
  }

  // Of the calling thread.
  std::array<Entry, 3> traces() const {
    uint64_t stored = 0;
    for (char* canary : canaries())
      stored += kCanaryBytes - std::count(canary, canary + kCanaryBytes, 0);
    std::array<unsigned char, kHoleBytes / 4096> filled{};
    require(mincore(holes_.load(), kHoleBytes, filled.data()) == 0, "mincore");
    return {entry(Trace::stores, stored), entry(Trace::signals, signals),
            entry(Trace::filled_holes, filled.size() - std::ranges::count(filled, 0))};
  }

  // For a process that has waited for all of its own.
  static Entry children() {
    return entry(Trace::children, waitpid(-1, nullptr, WNOHANG | __WALL) < 0 ? 0 : 1);
  }

  // Returns in a child. The parent inherits orphans, as the first process of a container does.
  static void go_on_below_a_reaper(const Record& record) {
    require(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0, "prctl");
    const pid_t child = fork();
    require(child >= 0, "fork");
    if (child == 0) return;
    uint64_t strangers = 0;
    int status = 0;
    while (wait(&status) != child) ++strangers;
    record.append(std::array{entry(Trace::children, strangers)});
    _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
  }

  // From now on the holes are in memory that is younger than the scouts.
  void move_holes(uint64_t draw) const {
    void* start = nullptr;
    if (draw % 3 == 0) {
      start = map(kHoleBytes, MAP_SHARED);
    } else if (draw % 3 == 1) {
      start = mremap(holes_.load(), 0, kHoleBytes, MREMAP_MAYMOVE);
    } else {
      const int segment = shmget(IPC_PRIVATE, kHoleBytes, 0600);
      start = shmat(segment, nullptr, 0);
      shmctl(segment, IPC_RMID, nullptr);
    }
    require(start != MAP_FAILED, "holes");
    holes_ = static_cast<char*>(start);
  }

 private:
  static constexpr size_t kCanaryBytes = 1024;
  static constexpr size_t kHoleBytes = 1 << 20;
  using Canary = std::array<char, kCanaryBytes>;

  static Entry entry(Trace trace, uint64_t count) {
    return {.stamp = count, .cell = static_cast<uint32_t>(trace), .act = Act::trace};
  }

  static char* map(size_t bytes, int sharing) {
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
    require(start != MAP_FAILED, "mmap");
    return static_cast<char*>(start);
  }

  std::array<char*, 4> canaries() const {
    return {private_, shared_, of_program.data(), of_thread.data()};
  }

  alignas(64) static inline Canary of_program{};
  alignas(64) static inline thread_local Canary of_thread{};
  static inline std::atomic<uint64_t> signals = 0;
  char* private_ = map(kCanaryBytes, MAP_PRIVATE);
  char* shared_ = map(kCanaryBytes, MAP_SHARED);
  mutable std::atomic<char*> holes_ = map(kHoleBytes, MAP_SHARED);
  pid_t pid_ = getpid();
};

}  // namespace promises
