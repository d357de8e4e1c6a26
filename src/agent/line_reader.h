#pragma once

#include "agent/system.h"
#include "lines/window.h"

namespace pagelend::agent {

/// What the stubs read through. It is plain static memory, which a forked child inherits.
struct LineReader {
  struct Barred {
    std::atomic<uintptr_t> start;
    std::atomic<uintptr_t> end;
  };

  std::atomic<uint32_t>& is_mapped() const { return at<std::atomic<uint32_t>>(Layout::kOwnPage); }
  lines::Seats& seats() const { return at<lines::Seats>(Layout::kSeats); }
  const lines::Window& window() const { return at<lines::Window>(Layout::kWindow); }
  bool bars(Range range) const;

  /// The start of the reserved addresses, or 0. They are never given back, since a thread may be
  /// inside a stub.
  std::atomic<uintptr_t> base;
  /// Beyond the array's size, everything is barred.
  std::atomic<size_t> barred_count;
  std::array<Barred, 64> barred;

 private:
  using Layout = lines::Layout;

  template <class Part>
  Part& at(size_t offset) const {
    return *reinterpret_cast<Part*>(base.load(std::memory_order_relaxed) + offset);
  }
};
extern constinit LineReader line_reader;  // NOLINT(*-dynamic-static-initializers)

/// Stubs call this for a load of absent memory. It gives the load's bytes, or false if the thread
/// must take the ordinary fault. It changes no vector register, and may be interrupted anywhere.
bool read_from_lines(lines::StubFrame& frame, uintptr_t address, size_t bytes);

}  // namespace pagelend::agent
