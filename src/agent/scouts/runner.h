#pragma once

// A runner is a scout's task in this process's memory. All of its code that is not verified is
// here: what starts it, and a dozen instructions that pass control to the scout and store nothing.
//
// It is a process of its own, with its own signal handlers, descriptors and filter. Its parent
// exits at once, so it is no child of the program. Its first thread exits too, so /proc shows no
// memory for it, and nobody counts the job's twice.

#include "agent/base/system.h"

namespace pagelend::agent {

/// All zeros is a free seat.
struct Runner {
  static constexpr size_t kSeats = 256;
  static constexpr unsigned kSeatBits = 33;
  /// Far from where the kernel puts mappings. Each seat has its span in the middle of its part.
  static constexpr Range kAddresses{uintptr_t{0x28} << 40U,
                                    (uintptr_t{0x28} << 40U) + (kSeats << kSeatBits)};

  /// `socket` is as in ahead::RunnerHello. The caller has all signals blocked, and the runner is
  /// killed when the caller's descriptors close. If it fails, nobody answers on the socket.
  void start(size_t seat, int socket);
  /// Kills it, and takes its memory away.
  void end(size_t seat);
  /// Any thread may call it. It returns when the runner has let go of this memory.
  void kill_and_wait() const;
  /// Frees the seat and its addresses if that is safe, since nothing can store there any more.
  bool clear_away(size_t seat);

  std::atomic<bool> is_taken;
  /// Its descriptor, plus 1.
  int lifeline;
  std::atomic<long> process;
  /// The kernel clears each of these as that thread leaves this memory.
  std::atomic<uint32_t> first_thread;
  std::atomic<uint32_t> thread;
};

}  // namespace pagelend::agent
