#pragma once

#include <fmt/core.h>

#include "unit/config/temporary_folder.h"

namespace pagelend {

inline constexpr uint64_t kMiB = 1 << 20;

/// The files in /proc and /sys of a machine with 1,000 MiB.
class FakeMachine : public TemporaryFolder {
 public:
  void set_available(uint64_t available_mib, uint64_t mapped_mib = 0) const {
    write("proc/meminfo",
          fmt::format("MemTotal: {} kB\nHugePages_Total: 0\nMemAvailable: {} kB\nMapped: {} kB\n",
                      1000 * 1024, available_mib * 1024, mapped_mib * 1024));
  }
  void set_bytes(const std::string& cgroup_file, uint64_t mib) const {
    write("sys/fs/cgroup/" + cgroup_file, std::to_string(mib * kMiB) + "\n");
  }
};

}  // namespace pagelend
