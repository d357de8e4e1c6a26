#pragma once

#include <array>
#include <set>

#include "pager/paging/process_memory.h"

namespace pagelend::pager {

/// Tells which anonymous memory a process can read or write. The kernel installs pages in memory
/// without access too, from which none can be evicted, and no event reports mprotect. But a fault
/// shows that its address has access, and with it all of the kernel's mapping there.
class KnownAccess {
 public:
  explicit KnownAccess(ProcessMemory& memory) : memory_(memory) {}

  void faulted(uintptr_t address);
  /// The range may lose its access.
  void forget(Range range);
  /// Whether the range lies in one mapping with a recent fault. It must not be in an image.
  bool covers(Range range) const;

 private:
  ProcessMemory& memory_;
  /// The halves of the last faults, in the order of time and in that of their addresses.
  std::array<uintptr_t, 512> recent_{};
  size_t next_ = 0;
  std::set<uintptr_t> halves_;
};

}  // namespace pagelend::pager
