#pragma once

// The kernel waits for no page while it dumps core, and leaves a hole for each that is missing. So
// the node sends a dead process's stored pages to a child of the job's keeper, which writes them
// into the file. This is what the two share.

#include <fstream>
#include <string>

#include "agent/control.h"

namespace pagelend::pager {

/// A note of the report, which `pagelend run` also prints.
inline constexpr const char* kIncompleteCore =
    "a core file of this job is incomplete: it can have zeros for pages that were not in memory";

/// It is the first thing on the socket. The process's folder is the text of job::Kind::core.
struct CoreHead {
  /// What job::Control::process is in its core.
  uint64_t process = 0;
  uintptr_t staging = 0;
  /// The most that its `ulimit -c` lets a core file take.
  uint64_t limit = 0;
};

/// These follow, up to the end of the stream.
struct CoreHalf {
  enum class Kind : uint64_t {
    /// The kernel has left its whole mapping out only if the program wanted that.
    of_heap,
    /// It also does so if none of the mapping's pages has ever been the process's own.
    of_file,
    /// It has no bytes. Nothing follows, and nothing is missing.
    last,
  };

  Kind kind = Kind::last;
  uintptr_t address = 0;
  std::array<std::byte, job::kOsPageBytes> bytes{};
};

/// The machine's `core_pattern`, or nothing if it sends cores to a program or a socket.
inline std::string pattern_of_core_files() {
  std::string pattern;
  std::getline(std::ifstream("/proc/sys/kernel/core_pattern"), pattern);
  return pattern.starts_with('|') || pattern.starts_with('@') ? "" : pattern;
}

}  // namespace pagelend::pager
