#pragma once

// The agent's part in scouts: it starts their runners where that is safe, and ends them before the
// program does what they cannot bear.

#include "agent/attaching/link.h"
#include "agent/scouts/runner.h"

namespace pagelend::agent {

/// A forked child starts with zeros.
struct Scouts {
  std::array<Runner, Runner::kSeats> runners;
  /// The node's number for each.
  std::array<uint32_t, Runner::kSeats> numbers;
  /// A runner that has ended, and the second at which it did.
  long ended;
  long ended_at;
  /// Seats that are taken, or are about to be.
  std::atomic<uint32_t> taken;
  /// Threads that have a WithoutScouts.
  std::atomic<uint32_t> bars;
  /// Threads that wait for any kind of child, and whether the agent's thread wants to make one.
  std::atomic<uint32_t> waiters;
  std::atomic<uint32_t> is_starting;
};

/// Whether the process's limit leaves the agent enough beside that many runners.
bool has_descriptors_for_runners(size_t count);

/// The agent's thread shows it each message. False unless that is a request about scouts.
bool serve_scouts(const Link::Received& request);

/// For the agent's thread.
void end_runners();

/// For a thread of the program, with no lock held. Its children get none either, until `exec`.
void end_runners_for_good();

/// The process has no runner while one of these `is_needed`. Make it with no lock held.
class WithoutScouts {
 public:
  explicit WithoutScouts(bool is_needed = true);
  WithoutScouts(const WithoutScouts&) = delete;
  WithoutScouts& operator=(const WithoutScouts&) = delete;
  ~WithoutScouts();

 private:
  bool is_needed_;
};

/// A runner's parent is this process's child for a moment, which only a wait with __WALL or
/// __WCLONE could see. None exists during such a wait.
class WaitForChild {
 public:
  explicit WaitForChild(int options);
  WaitForChild(const WaitForChild&) = delete;
  WaitForChild& operator=(const WaitForChild&) = delete;
  ~WaitForChild();

 private:
  bool sees_all_;
};

/// Call it as a program starts. If that inherits orphans, its `wait` would return a runner in place
/// of its child, so no descendant gets one.
void spare_heir_of_orphans();
void before_inheriting_orphans();

/// libc's `_exit`. The runners go first, or the process's memory would outlive it, and with that
/// the locks on its mapped files and the ban on writing its program.
[[noreturn]] void on_process_exit(int status);

/// Whether reading such a mapping could fill a hole or reach a device. A runner may still take its
/// addresses for those of an earlier one.
bool reading_has_effects(int flags, int fd);

}  // namespace pagelend::agent
