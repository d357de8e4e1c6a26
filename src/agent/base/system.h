#pragma once

#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <initializer_list>

#include "abi/control.h"
#include "abi/system_call.h"
#include "agent/attaching/orphans.h"

namespace pagelend::agent {

using job::kOsPageBytes;
using job::Range;
using job::round_down;
using job::round_up;

/// The agent's filters let a call pass that has this in an argument which the kernel ignores: the
/// sixth of mremap and prlimit64, and the fourth of madvise and pidfd_getfd. For mmap it is the
/// upper half of the descriptor.
inline constexpr uint32_t kPassword = 0x706c6e64;
/// MADV_GUARD_INSTALL, of Linux 6.13.
inline constexpr int kInstallGuard = 102;

/// Makes one of those calls. It wipes the password, or the program's next raw call might have it.
inline long pass_filter(long number, uint64_t a, uint64_t b, uint64_t c, uint64_t d = kPassword,
                        uint64_t e = 0) {
  register uint64_t r10 asm("r10") = d;
  register uint64_t r8 asm("r8") = e;
  register uint64_t r9 asm("r9") = kPassword;
  asm volatile("syscall; xor %k1, %k1; xor %k2, %k2"
               : "+a"(number), "+r"(r10), "+r"(r9)
               : "D"(a), "S"(b), "d"(c), "r"(r8)
               : "rcx", "r11", "memory", "cc");
  return number;
}

/// mmap, for an address that may be in the arena.
inline long map_at(uintptr_t address, size_t bytes, int protection, int flags, int fd = -1,
                   uint64_t offset = 0) {
  // A program's own filter may look at all of the descriptor.
  if (address == 0 || address >= job::kArena.end)
    return sys(SYS_mmap, address, bytes, protection, flags, fd, offset);
  long result = SYS_mmap;
  register long r10 asm("r10") = flags;
  register uint64_t r8 asm("r8") = uint64_t{kPassword} << 32U | static_cast<uint32_t>(fd);
  register uint64_t r9 asm("r9") = offset;
  asm volatile("syscall; xor %k1, %k1"
               : "+a"(result), "+r"(r8)
               : "D"(address), "S"(bytes), "d"(long{protection}), "r"(r10), "r"(r9)
               : "rcx", "r11", "memory", "cc");
  return result;
}

inline long advise(Range range, int advice) {
  return pass_filter(SYS_madvise, range.start, range.bytes(), advice);
}

/// The kernel reads a signal mask before it finds that nothing can be done with it.
inline bool is_readable(const uint64_t* word) {
  return word != nullptr && sys(SYS_rt_sigprocmask, -1, word, 0, sizeof *word) != -EFAULT;
}

inline bool has_limit_below(int resource, rlim_t least) {
  rlimit limit{};
  sys(SYS_prlimit64, 0, resource, nullptr, &limit);
  return limit.rlim_cur < least;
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
  void unlock() {
    if (word_.exchange(0) == kAwaited) sys(SYS_futex, &word_, FUTEX_WAKE_PRIVATE, 1);
  }

 private:
  static constexpr uint32_t kLocked = 1;
  static constexpr uint32_t kAwaited = 2;
  std::atomic<uint32_t> word_;
};

}  // namespace pagelend::agent
