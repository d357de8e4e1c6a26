#pragma once

#include <sys/mman.h>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Gives new memory or a shared mapping of `fd`, or a negative errno. The kernel would choose a gap
/// that the program has just made, and may have plans for.
inline long map_far_away(size_t bytes, int fd = -1) {
  static constinit std::atomic<uintptr_t> next = 0x4a7e'0000'0000;
  return sys(SYS_mmap, next.fetch_add(round_up(bytes, kOsPageBytes)), bytes, PROT_READ | PROT_WRITE,
             (fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED) | MAP_NORESERVE, fd, 0);
}

}  // namespace pagelend::agent
