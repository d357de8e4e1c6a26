#include "heap/limits/lift.h"

#include <sys/file.h>

#include "os/fd.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;
/// That is 5 s, without any time in which the daemon stood still.
constexpr size_t kMostIdleUpdates = 100;

void put(const MemoryCgroup& cgroup, uint64_t extra) {
  const Fd lock = HeldSettings::open_lock(cgroup.path);
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) == 0) HeldSettings(cgroup.path).lift_by(extra);
}

}  // namespace

bool Lift::update(uint64_t limit, uint64_t used, uint64_t evictable, bool awaits_disk) {
  const uint64_t extra = std::min({evictable, used, limit}) / kMiB * kMiB;
  if (!is_writing_->exchange(true)) {
    writer_.run([cgroup = cgroup_, changed = changed_, is_writing = is_writing_, extra] {
      changed.change(cgroup.path, [&](bool is_noted) {
        if (is_noted) put(cgroup, extra);
      });
      *is_writing = false;
    });
  }
  const bool is_over = used > limit && cgroup_.usage() > limit;
  if (!is_over || awaits_disk || evictable < least_evictable_) {
    least_evictable_ = is_over ? evictable : UINT64_MAX;
    idle_updates_ = 0;
  }
  return ++idle_updates_ <= kMostIdleUpdates;
}

}  // namespace pagelend::pager
