#pragma once

// The agent makes its own system calls: libc's entry points lead back into the agent, and the
// agent's thread has no errno.

#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <ctime>

#ifndef __x86_64__
#error "The agent supports x86-64 only."
#endif

namespace pagelend::agent {

/// See agent/files/read_counts.h. A child of `vfork` shares these, but not the kernel's count.
inline constinit std::atomic<long> counting_process = 0;
inline constinit std::atomic<uint64_t> seen_bytes = 0;
/// The threads that have compared the counts in vain, since others keep reading.
inline constinit std::atomic<int> wanting_quiet = 0;

constexpr bool counts_as_read(long number) {
  return number == SYS_read || number == SYS_pread64 || number == SYS_readv ||
         number == SYS_preadv || number == SYS_preadv2 || number == SYS_sendfile ||
         number == SYS_copy_file_range;
}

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

/// The counts can be compared only while no thread is between a read and this.
inline void count_as_seen(long bytes) {
  static constexpr timespec kPause{.tv_nsec = 2'000'000};
  seen_bytes += bytes;
  if (wanting_quiet > 0) system_call(SYS_nanosleep, reinterpret_cast<long>(&kPause));
}

/// Gives a negative errno on failure.
template <class... Args>
long sys(long number, Args... args) {
  const long result = system_call(number, (long)args...);
  if (counts_as_read(number) && result > 0 && counting_process != 0 &&
      counting_process == system_call(SYS_getpid)) {
    count_as_seen(result);
  }
  return result;
}

inline bool failed(long result) { return result < 0 && result > -4096; }

/// As libc's `clone`, which a static program does not lend. `id` is the word for both of the flags
/// that name one. The task ends when `run` returns.
inline long start_task(int (*run)(void*), void* argument, void* stack_top, long flags,
                       void* id = nullptr, void* storage = nullptr) {
  long result = SYS_clone;
  register void* r10 asm("r10") = id;
  register void* r8 asm("r8") = storage;
  register void* r9 asm("r9") = argument;
  asm volatile(
      "syscall; test %%rax, %%rax; jnz 1f; xor %%ebp, %%ebp; and $-16, %%rsp; mov %%r9, %%rdi;"
      "call *%%rbx; mov %%eax, %%edi; mov %[exit], %%eax; syscall; 1:"
      : "+a"(result)
      : "D"(flags), "S"(stack_top), "d"(id), "r"(r10), "r"(r8), "r"(r9),
        "b"(run), [exit] "i"(SYS_exit)
      : "rcx", "r11", "memory", "cc");
  return result;
}

}  // namespace pagelend::agent
