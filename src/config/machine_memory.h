#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace pagelend {

/// The memory of the machine as this process may use it: the tightest of the machine itself, the
/// process's cgroup and that cgroup's ancestors, under cgroup v1 or v2.
class MachineMemory {
 public:
  struct Reading {
    uint64_t total = 0;
    /// What no program needs: free memory, pages marked MADV_FREE, such as hosted ones, and file
    /// pages that nobody has mapped.
    uint64_t spare = 0;
  };

  /// `root` holds proc and sys.
  explicit MachineMemory(const std::filesystem::path& root = "/");

  /// Reads the limits afresh, since they can change.
  Reading read() const;

 private:
  std::filesystem::path meminfo_;
  bool cgroup_v1_ = false;
  std::vector<std::filesystem::path> cgroups_;
};

}  // namespace pagelend
