#pragma once

// UFFDIO_MOVE came with Linux 6.8, after the headers that we build with, and so did the rest.

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include <cstdint>

namespace pagelend::agent {

struct MoveRequest {
  uint64_t to;
  uint64_t from;
  uint64_t bytes;
  uint64_t mode;
  int64_t moved;
};

inline constexpr unsigned long kMoveIoctl = _IOWR(UFFDIO, 5, MoveRequest);
inline constexpr uint64_t kMoveWithoutWaking = 1;
/// UFFDIO_POISON, of Linux 6.6, has the layout of UFFDIO_CONTINUE.
inline constexpr unsigned long kPoisonIoctl = _IOWR(UFFDIO, 8, uffdio_continue);
/// UFFDIO_CONTINUE_MODE_WP, of Linux 6.4.
inline constexpr uint64_t kMapWriteProtected = 2;

}  // namespace pagelend::agent
