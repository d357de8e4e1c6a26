#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::ahead {

/// A load of the job that has been redirected, so that it looks in fetched lines first.
struct PatchedLoad {
  /// Where the load was, and the program's own bytes there: all that the patch has replaced.
  uint64_t address = 0;
  std::array<uint8_t, 32> original{};
  uint64_t length = 0;
  /// The instruction that faults if the line is absent too. All registers are the program's there.
  uint64_t fallback = 0;
  /// The memory of which it reads lines.
  uint64_t start = 0;
  uint64_t end = 0;

  bool covers(uint64_t data) const { return data - start < end - start; }
};

/// Fetches lines for one process. A *probe* is an address that a patched load will read. Probes
/// come from a scout, so any address may be passed.
class JobLines {
 public:
  virtual ~JobLines() = default;

  /// Starts fetching, in this order, the lines that these probes lack. Returns how many probes
  /// have been found to lack one since the last call.
  virtual size_t want(std::span<const uint64_t> probes) = 0;

  /// The same for addresses that are exact, so that no line beyond theirs is fetched.
  virtual size_t want_exactly(std::span<const uint64_t> probes) { return want(probes); }

  /// Call it while hearing of a stall. Ends the thread's wait without its line, so that it takes
  /// the ordinary fault.
  virtual void dismiss(pid_t /*thread*/) {}

  /// The window's descriptor, through which it can only be read.
  virtual int window_fd() const { return -1; }

  /// Whether a patched load of this address would fault now.
  virtual bool lacks(uint64_t probe) = 0;

  /// How many lines can await their use, for all threads together.
  virtual size_t capacity() const = 0;
};

}  // namespace pagelend::ahead
