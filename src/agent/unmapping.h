#pragma once

#include <atomic>
#include <cstdint>

namespace pagelend::agent {

/// Whoever unmaps the program's memory, or makes it unreadable, holds one meanwhile. A thread that
/// looks ahead reads addresses that the program might never have read, and must not fault there.
class Unmapping {
 public:
  /// Waits for the threads that are looking ahead, so it must not be made under Process::layout.
  Unmapping();
  /// For memory that is mapped only while this exists, and while the program's threads are held.
  struct OfOwnMemory {};
  explicit Unmapping(OfOwnMemory /*tag*/) { ++begun; }
  Unmapping(const Unmapping&) = delete;
  Unmapping& operator=(const Unmapping&) = delete;
  ~Unmapping() { ++ended; }

  static inline constinit std::atomic<uint64_t> begun = 0;
  static inline constinit std::atomic<uint64_t> ended = 0;
};

}  // namespace pagelend::agent
