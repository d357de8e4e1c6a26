#pragma once

// A read of an index may have to open a socket or a seal, and the kernel gives those the lowest
// free number, on which another thread may count. So such reads and the program's opens take turns.

#include <cstdint>

namespace pagelend::agent {

/// The descriptors that the agent keeps begin here.
int lowest_own_number();
int end_of_own_numbers();

/// Lasts while the agent has low numbers. Block signals first.
class NumbersBorrowed {
 public:
  NumbersBorrowed();
  NumbersBorrowed(const NumbersBorrowed&) = delete;
  NumbersBorrowed& operator=(const NumbersBorrowed&) = delete;
  ~NumbersBorrowed();

  /// For a forked child, before any of its threads has one.
  static void forget_parents();

 private:
  uint64_t round_;
};

/// Lasts while a call of the program's takes one. Cancellation may skip its end.
class NumberTaken {
 public:
  NumberTaken();
  NumberTaken(const NumberTaken&) = delete;
  NumberTaken& operator=(const NumberTaken&) = delete;
  ~NumberTaken();

 private:
  uint64_t round_;
};

}  // namespace pagelend::agent
