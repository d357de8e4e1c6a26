#pragma once

// The agent makes its own system calls: libc's entry points lead back into the agent, and the
// agent's thread has no errno.

#include <sys/syscall.h>

#include <cerrno>

#ifndef __x86_64__
#error "The agent supports x86-64 only."
#endif

namespace pagelend::agent {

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

}  // namespace pagelend::agent
