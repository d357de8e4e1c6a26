// A shared library with a system call wrapper of its own.

#include "agent/base/system.h"

extern "C" __attribute__((visibility("default"), flatten)) long raw_call(long number, long a,
                                                                         long b, long c, long d,
                                                                         long e) {
  return pagelend::agent::system_call(number, a, b, c, d, e);
}

// As in UCX 1.13.
extern "C" __attribute__((visibility("default"), flatten)) long ucm_brk_syscall(long address) {
  return pagelend::agent::system_call(SYS_brk, address);
}
