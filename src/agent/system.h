#pragma once

// The agent makes its own system calls: libc's entry points lead back into the agent, and the
// agent's thread has no errno.

#include <linux/futex.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <initializer_list>

#include "agent/control.h"
#include "agent/orphans.h"

#ifndef __x86_64__
#error "The agent supports x86-64 only."
#endif

namespace pagelend::agent {

using job::kOsPageBytes;
using job::Range;
using job::round_down;
using job::round_up;

inline long system_call(long number, long a = 0, long b = 0, long c = 0, long d = 0, long e = 0,
                        long f = 0) {
  register long r10 asm("r10") = d;
  register long r8 asm("r8") = e;
  register long r9 asm("r9") = f;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

/// Gives a negative errno on failure.
template <class... Args>
long sys(long number, Args... args) {
  return system_call(number, (long)args...);
}

inline bool failed(long result) { return result < 0 && result > -4096; }

inline long advise(Range range, int advice) {
  return sys(SYS_madvise, range.start, range.bytes(), advice);
}

/// The kernel reads a signal mask before it finds that nothing can be done with it.
inline bool is_readable(const uint64_t* word) {
  return word != nullptr && sys(SYS_rt_sigprocmask, -1, word, 0, sizeof *word) != -EFAULT;
}

/// The whole pages that a system call's address and length stand for.
inline Range pages_at(uintptr_t start, size_t bytes) {
  return {start, start + round_up(bytes, kOsPageBytes)};
}

/// The first process of a container ignores its own SIGKILL, and so exits with the usual status.
[[noreturn]] inline void kill_self() {
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
  for (;;) sys(SYS_exit_group, 128 + SIGKILL);
}

/// All zeros is unlocked. An orphan takes one that a dead thread has left locked.
class Lock {
 public:
  void lock() {
    uint32_t unlocked = 0;
    if (word_.compare_exchange_strong(unlocked, kLocked)) return;
    while (word_.exchange(kAwaited) != 0 && await_change(word_, kAwaited)) {
    }
  }
  bool try_lock() {
    uint32_t unlocked = 0;
    return word_.compare_exchange_strong(unlocked, kLocked);
  }
  bool is_locked() const { return word_ != 0; }
  bool is_held() const { return word_ != 0; }
  void unlock() {
    if (word_.exchange(0) == kAwaited) sys(SYS_futex, &word_, FUTEX_WAKE_PRIVATE, 1);
  }

 private:
  static constexpr uint32_t kLocked = 1;
  static constexpr uint32_t kAwaited = 2;
  std::atomic<uint32_t> word_;
};

}  // namespace pagelend::agent
