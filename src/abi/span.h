#pragma once

// What a scout and the agent agree on about a *runner*: the scout's task in the job's own memory.

#include <sys/syscall.h>

#include <cstddef>
#include <cstdint>

#include "abi/span_limits.h"

namespace pagelend::ahead {

/// The name of the files that hold a span or a PresenceMap.
inline constexpr const char* kFileName = "pagelend-scout";
/// And that of a runner's process.
inline constexpr const char* kRunnerName = "pagelend-runner";

/// The runner's file holds its code, its jump table and the used part of its span, in this order.
struct Span {
  static constexpr size_t kCodeBytes = size_t{2} << 20U;
  static constexpr size_t kSlots = verifier::kJumpSlots / 4;
  static constexpr size_t kTableBytes = kSlots * sizeof(uint64_t);
  static constexpr size_t kStartInFile = kCodeBytes + kTableBytes;

  // These are offsets in the span. Nothing is mapped below the first.
  static constexpr uint32_t kSignalStack = 64 << 10;
  static constexpr uint32_t kSignalStackBytes = 64 << 10;
  /// The agent's code has three stacks of a page here while it starts the runner.
  static constexpr uint32_t kStartStacks = kSignalStack + kSignalStackBytes;
  /// The runtime's stack ends where the MachineState starts.
  static constexpr uint32_t kState = 256 << 10;
  static constexpr uint32_t kStrands = 1280 << 10;
  static constexpr uint32_t kHeaps = 2 << 20;
  static constexpr uint32_t kCopies = 4 << 20;
  static constexpr uint32_t kEndOfCopies = 32 << 20;
  /// A stray access by the stack pointer traps long before it reaches anything else.
  static constexpr uint32_t kStacks = 512 << 20;
  static constexpr uint32_t kEndOfStacks = 1024 << 20;
  /// The PresenceMap is another file.
  static constexpr uint32_t kPresence = 1536 << 20;

  static constexpr size_t kFileBytes = kStartInFile + kEndOfStacks;
};

/// The runner's filter passes these calls to the scout, which answers with the slot at which the
/// runner goes on. The kernel switches between the two on one core. The second follows a signal.
inline constexpr int kExitCall = SYS_getpid;
inline constexpr int kTrapCall = SYS_getppid;

/// The runner's socket brings the agent two packets, with the runner's file and the PresenceMap.
/// This is the answer, with the filter's listener. Any later packet interrupts the runner.
struct RunnerHello {
  /// Where the span and the one way out of verified code are in the job.
  uint64_t span = 0;
  uint64_t exit = 0;
  /// As the job's namespace numbers it.
  int64_t thread = 0;
};

}  // namespace pagelend::ahead
