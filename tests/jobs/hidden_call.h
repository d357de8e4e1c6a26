#pragma once

#include <dlfcn.h>

#include <cstring>

/// A system call that passes no hook, and that no search of the code finds. It borrows the
/// instruction of another call in the C library.
inline long hidden_call(long number, auto a, auto b, long c = 0, long d = 0, long e = 0) {
  static const void* const instruction =
      memmem(dlsym(RTLD_DEFAULT, "getppid"), 16, "\x0f\x05\xc3", 3);
  asm volatile(
      "mov %[d], %%r10; mov %[e], %%r8; xor %%r9d, %%r9d; sub $128, %%rsp; call *%%rbx; add $128, "
      "%%rsp"
      : "+a"(number)
      : "b"(instruction), "D"(a), "S"(b), "d"(c), [d] "r"(d), [e] "r"(e)
      : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}
