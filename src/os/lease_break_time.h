#pragma once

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

}  // namespace pagelend
