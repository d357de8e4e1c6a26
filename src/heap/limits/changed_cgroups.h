#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "config/cgroup_settings.h"

namespace pagelend::pager {

/// The settings that a Brake or a Lift replaces.
struct HeldSettings {
  /// No Lift changes a cgroup while somebody has a flock on this file, which only root can open.
  static constexpr const char* kLockFile = "memory.force_empty";

  explicit HeldSettings(const std::filesystem::path& cgroup)
      : high(cgroup, "memory.high", "brake"),
        limit(cgroup, "memory.limit_in_bytes", "lift"),
        limit_with_swap(cgroup, "memory.memsw.limit_in_bytes", "lift") {}

  Override high;
  Override limit;
  /// It is never below `limit`.
  Override limit_with_swap;
};

/// The cgroups in which this node has replaced those, as links in its run_dir. So its holder or its
/// next daemon can put back what a daemon has left. Each call can wait for the kernel.
class ChangedCgroups {
 public:
  /// It notes nothing.
  ChangedCgroups() = default;
  explicit ChangedCgroups(const std::filesystem::path& run_dir) : folder_(run_dir / "cgroups") {}

  /// `make` is told whether the cgroup could be noted.
  void change(const std::filesystem::path& cgroup, const std::function<void(bool)>& make) const;
  /// False if one uses more than its own limit, and must be tried again.
  bool restore_all_but(const std::set<std::filesystem::path>& kept) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace pagelend::pager
