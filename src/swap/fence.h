#pragma once

#include <map>
#include <set>

#include "os/cgroup_settings.h"
#include "os/fd.h"
#include "os/machine_memory.h"

namespace pagelend::swap {

/// Keeps all cgroups but those of jobs from swapping. It can lift what a killed one has left.
class Fence {
 public:
  /// `root` is the top of the memory controller's tree.
  explicit Fence(MemoryCgroup root);

  /// Call it again and again: cgroups come, and systemd resets their settings.
  void enclose(const std::set<std::filesystem::path>& jobs);
  /// Gives every cgroup its own settings back.
  void lift();

 private:
  void hear_owners();
  void enclose(const std::filesystem::path& cgroup, const std::set<std::filesystem::path>& jobs);
  void lift(const std::filesystem::path& cgroup) const;
  void close(const std::filesystem::path& cgroup);
  std::string owners_setting(const std::filesystem::path& cgroup) const;
  Override setting_of(const std::filesystem::path& cgroup) const {
    return {cgroup, root_.v1 ? "memory.swappiness" : "memory.swap.max"};
  }

  MemoryCgroup root_;
  /// Only the write itself shows that an owner wants the zero that is there already.
  Fd writes_;
  std::map<std::filesystem::path, int> watches_;
};

}  // namespace pagelend::swap
