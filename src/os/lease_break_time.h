#pragma once

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "core/base/types.h"

namespace pagelend {

/// How long the kernel makes a writer wait for a lease, up to its default of 45 s.
inline Duration lease_break_time() {
  constexpr int kDefault = 45;
  int seconds = 0;
  std::ifstream("/proc/sys/fs/lease-break-time") >> seconds;
  return std::chrono::seconds(seconds > 0 ? std::min(seconds, kDefault) : kDefault);
}

/// When a writer began to wait for the descriptor's lease, which is `guess` unless somebody has
/// asked before. The kernel does not tell, and its count goes on through restarts. So the time is
/// kept as the descriptor's position, which daemons and holders share and no read uses.
inline Time writers_arrival(int file, Time guess) {
  if (const off_t noted = lseek(file, 0, SEEK_CUR); noted > 0)
    return std::min(Time(std::chrono::milliseconds(noted)), guess);
  lseek(file, guess.time_since_epoch() / 1ms, SEEK_SET);
  return guess;
}

}  // namespace pagelend
