#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

/// Tells of those parts of the kernel that change a page and leave no sign of it. Each answer takes
/// one short read. The agent's thread only.
class KernelUsers {
 public:
  KernelUsers();

  /// A file system is loaded that may read into a page without pinning it or marking it as written,
  /// as Lustre and 9p do. Every one that is not known to do better counts.
  bool may_write_unmarked() const;
  /// KSM has been at work since the program started. Some kernels drop a page's write protection
  /// when they merge it, and a raw system call can ask for merging.
  bool has_merged_pages() const;

 private:
  long file_systems_;
  long merging_;
};

}  // namespace pagelend::agent
