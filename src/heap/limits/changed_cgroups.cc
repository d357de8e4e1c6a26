#include "heap/limits/changed_cgroups.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "os/fd.h"
#include "os/machine_memory.h"

namespace pagelend::pager {
namespace {

namespace fs = std::filesystem;

// A holder may still be at it when the next daemon starts.
Fd lock(const fs::path& folder) {
  Fd locked(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (locked) flock(locked.get(), LOCK_EX);
  return locked;
}

bool restore(const fs::path& cgroup) {
  // Slurm's plugin may lift it again at the end of its pause, which can outlast us.
  const Fd pause = HeldSettings::open_lock(cgroup);
  if (pause && flock(pause.get(), LOCK_EX | LOCK_NB) != 0) {
    HeldSettings::call_off_lift(cgroup);
    return false;
  }
  const HeldSettings settings(cgroup);
  bool is_done = true;
  for (const Override& each : {settings.high, settings.limit, settings.limit_with_swap}) {
    if (each.has_other_setter()) continue;
    each.restore();
    is_done = is_done && !each.is_in_force();
  }
  // What has outgrown the owner's limit must at least grow no further.
  if (const MemoryCgroup memory{cgroup, true}; settings.limit.is_in_force())
    settings.limit.set(std::to_string(std::max(memory.usage(), memory.hard_limit())));
  return is_done;
}

}  // namespace

void ChangedCgroups::change(const fs::path& cgroup, const std::function<void(bool)>& make) const {
  mkdir(folder_.c_str(), 0700);
  const Fd locked = lock(folder_);
  const std::string name = std::to_string(hash_value(cgroup));
  make(symlinkat(cgroup.c_str(), locked.get(), name.c_str()) == 0 || errno == EEXIST);
}

bool ChangedCgroups::restore_all_but(const std::set<fs::path>& kept) const {
  const Fd locked = lock(folder_);
  bool is_done = true;
  std::error_code gone;
  for (fs::directory_iterator note(folder_, gone), end; note != end; note.increment(gone)) {
    const fs::path cgroup = read_symlink(note->path(), gone);
    if (kept.contains(cgroup)) continue;
    restore(cgroup) ? void(unlink(note->path().c_str())) : void(is_done = false);
  }
  return is_done;
}

}  // namespace pagelend::pager
