#pragma once

#include <fcntl.h>

#include "agent/system.h"

namespace pagelend::agent {

/// Tells which halves of this process have content, in memory or in swap. mincore would take a
/// swapped one for a missing one.
class PageMap {
 public:
  PageMap() : file_(sys(SYS_open, "/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC)) {}
  PageMap(const PageMap&) = delete;
  PageMap& operator=(const PageMap&) = delete;
  ~PageMap() { sys(SYS_close, file_); }

  /// Gives an entry for each half. False if the process may not look, having changed its user.
  bool read(Range range, uint64_t* entries) const {
    const auto bytes = static_cast<long>(range.bytes() / kOsPageBytes * sizeof *entries);
    return sys(SYS_pread64, file_, entries, bytes, range.start / kOsPageBytes * sizeof *entries) ==
           bytes;
  }
  /// The top two bits mean present and swapped.
  static bool has_content(uint64_t entry) { return entry >> 62U != 0; }
  static bool is_swapped(uint64_t entry) { return entry >> 62U == 1; }

 private:
  long file_;
};

}  // namespace pagelend::agent
