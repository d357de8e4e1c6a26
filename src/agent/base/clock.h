#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

inline long nanoseconds() {
  timespec time{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

inline long seconds() { return nanoseconds() / 1'000'000'000; }

inline void pause_briefly() {
  constexpr timespec kPause{.tv_nsec = 200'000};
  sys(SYS_nanosleep, &kPause, nullptr);
}

}  // namespace pagelend::agent
