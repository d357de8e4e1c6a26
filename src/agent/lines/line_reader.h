#pragma once

#include "abi/line_window.h"
#include "agent/lines/line_calls.h"

namespace pagelend::agent {

/// Memory that the program has protected at some time. It only grows.
struct Barred {
  void add(Range range);
  bool overlaps(Range range) const;

  /// Beyond the array's size, everything is barred.
  std::atomic<size_t> count;
  std::array<AtomicRange, 64> entries;
};

/// What the stubs read through. It is plain static memory, which a forked child inherits.
struct LineReader {
  /// It is 1 while the window is mapped.
  std::atomic<uint32_t>& is_mapped() const { return at<Own>(0).is_mapped; }
  lines::Seats& seats() const { return at<lines::Seats>(Layout::kSeats); }
  const lines::Window& window() const { return at<lines::Window>(Layout::kWindow); }

  /// The start of the reserved addresses, or 0. They are given back only when lines have ended for
  /// good.
  std::atomic<uintptr_t> base;
  Barred unreadable;

 private:
  using Layout = lines::Layout;

  struct Own {
    std::atomic<uint32_t> is_mapped;
  };
  static_assert(sizeof(Own) <= Layout::kStacks);

  template <class Part>
  Part& at(size_t offset) const {
    return *reinterpret_cast<Part*>(base.load(std::memory_order_relaxed) + offset);
  }
};
extern constinit LineReader line_reader;  // NOLINT(*-dynamic-static-initializers)

/// Stubs call this for absent memory. It gives the operand's bytes, or false if the thread must
/// take the ordinary fault. It changes no vector register.
bool use_lines(lines::StubFrame& frame, uintptr_t address, size_t bytes);

}  // namespace pagelend::agent
