#include "heap/limits/lift.h"

#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "os/fd.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;
/// That is 5 s, without any time in which the daemon stood still.
constexpr size_t kMostIdleUpdates = 100;
/// A look at the freezer reads a file for each process.
constexpr size_t kUpdatesBetweenLooks = 20;

void put(const MemoryCgroup& cgroup, uint64_t extra) {
  const Fd lock = HeldSettings::open_lock(cgroup.path);
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) == 0) HeldSettings(cgroup.path).lift_by(extra);
}

// That is how Slurm suspends a job.
bool is_frozen(pid_t process) {
  constexpr std::string_view kName = ":freezer:";
  std::ifstream memberships(fmt::format("/proc/{}/cgroup", process));
  for (std::string line; std::getline(memberships, line);) {
    if (const size_t at = line.find(kName); at != std::string::npos) {
      const std::string folder = "/sys/fs/cgroup/freezer" + line.substr(at + kName.size());
      return read_word(folder + "/freezer.state").starts_with("FR");
    }
  }
  return false;
}

}  // namespace

bool Lift::update(uint64_t limit, uint64_t used, uint64_t evictable, bool awaits_disk) {
  // Pages that are no longer parked take a moment to count again, so it follows a fall slowly.
  extra_ = std::min({std::max(evictable, extra_ / 16 * 15), used, limit});
  const uint64_t extra = extra_ / kMiB * kMiB;
  if (!is_writing_->exchange(true)) {
    writer_.run([cgroup = cgroup_, changed = changed_, is_writing = is_writing_, extra] {
      changed.change(cgroup.path, [&](bool is_noted) {
        if (is_noted) put(cgroup, extra);
      });
      *is_writing = false;
    });
  }
  const bool is_over = used > limit && cgroup_.usage() > limit;
  if (!is_over || awaits_disk || evictable < least_evictable_ || used + kMiB < least_used_) {
    const bool counts = is_over && !awaits_disk;
    least_evictable_ = counts ? std::min(evictable, least_evictable_) : UINT64_MAX;
    least_used_ = counts ? std::min(used, least_used_) : UINT64_MAX;
    idle_updates_ = 0;
  }
  if (++idle_updates_ % kUpdatesBetweenLooks == 0 &&
      std::ranges::any_of(cgroup_.processes(), is_frozen))
    idle_updates_ = 0;
  return idle_updates_ <= kMostIdleUpdates;
}

}  // namespace pagelend::pager
