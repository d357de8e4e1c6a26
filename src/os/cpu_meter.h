#pragma once

#include <sys/types.h>

#include <ctime>
#include <map>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Adds up the CPU time of a changing set of processes. What one uses after it was last seen is
/// missed.
class CpuMeter {
 public:
  enum class Mode : uint8_t { all, user };
  CpuMeter() = default;
  explicit CpuMeter(Mode mode) : mode_(mode) {}

  /// Takes two system calls for each process.
  Duration total(const std::vector<pid_t>& processes);

 private:
  Mode mode_ = Mode::all;
  std::map<pid_t, Duration> seen_;
  Duration total_{};
};

}  // namespace pagelend
