#pragma once

#include <set>

#include "config/machine_memory.h"

namespace pagelend::swap {

/// Keeps all cgroups but those of jobs from swapping. A cgroup that it closes keeps its old setting
/// in an extended attribute, so a later fence can lift what a killed one has left.
class Fence {
 public:
  /// `root` is the top of the memory controller's tree.
  explicit Fence(MemoryCgroup root) : root_(std::move(root)) {}

  /// Call it again and again: cgroups come, and systemd resets their settings.
  void enclose(const std::set<std::filesystem::path>& jobs) const { enclose(root_.path, jobs); }
  void lift() const { lift(root_.path); }

 private:
  void enclose(const std::filesystem::path& cgroup,
               const std::set<std::filesystem::path>& jobs) const;
  void lift(const std::filesystem::path& cgroup) const;
  void close(const std::filesystem::path& cgroup) const;
  void open(const std::filesystem::path& cgroup) const;
  const char* setting() const { return root_.v1 ? "memory.swappiness" : "memory.swap.max"; }

  MemoryCgroup root_;
};

}  // namespace pagelend::swap
