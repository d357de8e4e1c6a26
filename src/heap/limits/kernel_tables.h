#pragma once

#include "core/base/types.h"
#include "os/machine_memory.h"

namespace pagelend::pager {

/// The page tables of a cgroup of v1, whose own figure for the kernel's memory includes caches that
/// the kernel would gladly drop.
class KernelTables {
 public:
  /// Too high rather than too low.
  uint64_t bytes(const MemoryCgroup& cgroup);

 private:
  /// When its processes were last asked.
  uint64_t tables_ = 0;
  uint64_t kernel_ = 0;
  Time ask_after_{};
};

}  // namespace pagelend::pager
