#pragma once

// No loader brings the agent into a static program, and musl's brings it too late. So a tracer
// waits for the `exec`, writes a few instructions over the start of the program's code, and leaves.
// They map the agent's file and jump to its entry: see agent/entering/arrival.cc.

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace pagelend::agent {

/// So much of the agent's file is mapped at first. It covers the agent's zeroed data too.
inline constexpr size_t kArrivalBytes = size_t{6} << 20U;
inline constexpr size_t kMaxAgentPathBytes = 1024;

/// While it lasts, the program that this thread executes gets the agent. Safe in a child of vfork.
class Entering {
 public:
  explicit Entering(const char* agent);
  Entering(const Entering&) = delete;
  Entering& operator=(const Entering&) = delete;
  ~Entering();

  /// Why it will not, or null.
  const char* obstacle() const { return obstacle_; }

 private:
  const char* start_tracer(const char* agent);

  long tracer_ = 0;
  const char* obstacle_ = nullptr;
};

}  // namespace pagelend::agent
