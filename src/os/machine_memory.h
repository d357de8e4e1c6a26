#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

namespace pagelend {

/// One cgroup of the memory controller. Each call reads the kernel's files afresh.
struct MemoryCgroup {
  std::filesystem::path limit_file() const;
  /// Each is the largest number if there is none. For root, they leave out what pagelend has
  /// set.
  uint64_t limit() const;
  uint64_t hard_limit() const;
  /// All that is charged to it.
  uint64_t usage() const;
  /// What its programs need, which leaves out file pages that nobody has mapped.
  uint64_t needed() const;
  /// What the kernel cannot take back without swap. Under v1 the kernel's own memory is missing.
  uint64_t unreclaimable() const;
  /// How many of its own processes the kernel has killed for lack of memory. It counts each before
  /// that dies. Zero if the file cannot be read.
  uint64_t kills() const;
  std::filesystem::path kills_file() const;
  /// Those of the cgroups below it too.
  std::vector<pid_t> processes() const;

  std::filesystem::path path;
  bool v1 = false;
};

/// As MemoryCgroup::kills, in all cgroups together.
uint64_t kills_on_machine();

/// The memory of the machine as a process may use it: the tightest of the machine itself, the
/// process's cgroup and that cgroup's ancestors, under cgroup v1 or v2.
class MachineMemory {
 public:
  struct Reading {
    uint64_t total = 0;
    /// What no program needs: free memory, pages marked MADV_FREE, such as hosted ones, and file
    /// pages that nobody has mapped.
    uint64_t spare = 0;
  };

  /// `root` holds proc and sys, and `process` is a folder of proc.
  explicit MachineMemory(const std::filesystem::path& root = "/",
                         const std::string& process = "self");

  /// Reads the limits afresh, since they can change.
  Reading read() const;
  uint64_t installed() const;
  /// The process's cgroup and its ancestors, outermost first.
  const std::vector<MemoryCgroup>& cgroups() const { return cgroups_; }

 private:
  std::filesystem::path meminfo_;
  std::vector<MemoryCgroup> cgroups_;
};

}  // namespace pagelend
