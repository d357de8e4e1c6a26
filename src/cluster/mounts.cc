#include "cluster/mounts.h"

#include <mntent.h>
#include <sys/mount.h>

#include <algorithm>
#include <memory>
#include <ranges>

#include "files/mount/mount.h"

namespace pagelend {

void remove_mounts(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  std::vector<std::string> targets;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const auto has_it = [&](size_t node) { return layout.run_dir(node) == entry->mnt_fsname; };
    if (std::string_view(entry->mnt_type) == mount::kType && std::ranges::any_of(nodes, has_it)) {
      targets.emplace_back(entry->mnt_dir);
    } else {
      // It covers them, and would be unmounted in their place.
      std::erase(targets, entry->mnt_dir);
    }
  }
  for (const std::string& target : std::views::reverse(targets))
    umount2(target.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW);
}

}  // namespace pagelend
