#pragma once

// Reads and changes the code of a job's process. All but `hazard_of` may block, and belong on an
// errand.

#include <sys/socket.h>

#include <vector>

#include "lines/load.h"

namespace pagelend::pager {

/// Why a process's loads should not be patched now.
enum class Hazard : uint8_t {
  none,
  /// A breakpoint could land on the bytes that a short load's jump borrows.
  traced,
  /// A handler may look at where a fault happened, and would find a stub.
  catches_faults,
};
Hazard hazard_of(pid_t process);

/// A load at which threads often wait for a page, with a free place that a jump from it reaches.
struct HotLoad {
  lines::Load load;
  lines::Load::Jump jump;
  uint64_t target = 0;
};

struct Survey {
  /// Only those in code that the process has mapped from a file, the hottest first.
  std::vector<HotLoad> loads;
  /// The part of the threads' waiting for pages that is at these loads.
  double share = 0;
};

/// Watches for some milliseconds where the threads wait. `known` loads keep their places.
Survey survey_waits(const ucred& process, const std::vector<HotLoad>& known);

/// A change to the code, made only if `expected` is what is there.
struct CodeEdit {
  uint64_t address = 0;
  std::vector<uint8_t> expected;
  std::vector<uint8_t> bytes;
};
/// Stops at the first edit that fails, and then gives false.
bool edit_code(const ucred& process, std::span<const CodeEdit> edits);

/// Whether a debugger has stopped all its threads.
bool is_held_by_debugger(pid_t process);

}  // namespace pagelend::pager
