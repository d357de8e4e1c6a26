#pragma once

#include <fcntl.h>
#include <sys/xattr.h>

#include <filesystem>
#include <functional>
#include <set>

#include "os/cgroup_settings.h"
#include "os/fd.h"

namespace pagelend::pager {

/// The settings that a Brake or a Lift replaces.
struct HeldSettings {
  static constexpr const char* kCalledOff = "trusted.pagelend.lift_is_off";

  /// No node changes a cgroup while somebody has a flock on this file, which only root can open.
  static Fd open_lock(const std::filesystem::path& cgroup) {
    return Fd(open((cgroup / "memory.force_empty").c_str(), O_WRONLY | O_CLOEXEC));
  }

  /// A node that cannot take the lock leaves word that it lifts the limit no more.
  static void call_off_lift(const std::filesystem::path& cgroup) {
    setxattr(cgroup.c_str(), kCalledOff, "1", 1, 0);
  }
  /// It takes that word away.
  static bool was_lift_called_off(const std::filesystem::path& cgroup) {
    return removexattr(cgroup.c_str(), kCalledOff) == 0;
  }

  explicit HeldSettings(const std::filesystem::path& cgroup)
      : high(cgroup, "memory.high", "brake"),
        limit(cgroup, "memory.limit_in_bytes", "lift"),
        limit_with_swap(cgroup, "memory.memsw.limit_in_bytes", "lift") {}

  /// Puts the limits of v1 that far above their owner's. The limit with swap must be raised first
  /// and lowered last. The kernel refuses the other order, and a limit below what is in use.
  void lift_by(uint64_t extra) const {
    constexpr uint64_t kNoLimit = uint64_t{1} << 62U;
    for (const Override& each : {limit_with_swap, limit, limit_with_swap}) {
      const std::string owners = each.owners();
      const uint64_t bytes = std::strtoull(owners.c_str(), nullptr, 10);
      const std::string wanted = std::to_string(bytes + extra);
      if (bytes < kNoLimit && read_word(each.file()) != wanted) each.set(wanted, owners);
    }
  }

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
  /// False if one uses more than its own limit or is locked, and must be tried again.
  bool restore_all_but(const std::set<std::filesystem::path>& kept) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace pagelend::pager
