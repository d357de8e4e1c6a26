#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

inline long seconds() {
  timespec time{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec;
}

}  // namespace pagelend::agent
