#include "heap/limits/lift.h"

#include <fcntl.h>
#include <sys/file.h>

#include "os/fd.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;
/// That is 5 s, without any time in which the daemon stood still.
constexpr size_t kMostIdleUpdates = 100;
constexpr uint64_t kNoLimit = uint64_t{1} << 62U;

uint64_t number(const std::string& word) { return std::strtoull(word.c_str(), nullptr, 10); }

void put(const Override& setting, uint64_t extra) {
  const std::string owners = setting.owners();
  if (owners.empty() || number(owners) >= kNoLimit) return;
  const std::string wanted = std::to_string(number(owners) + extra);
  if (read_word(setting.file()) != wanted) setting.set(wanted, owners);
}

// The limit with swap must be raised first and lowered last. The kernel refuses the other order,
// and a limit below what is in use.
void put(const MemoryCgroup& cgroup, uint64_t extra) {
  const Fd lock(open((cgroup.path / HeldSettings::kLockFile).c_str(), O_WRONLY | O_CLOEXEC));
  if (lock && flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return;
  const HeldSettings held(cgroup.path);
  for (const Override& each : {held.limit_with_swap, held.limit, held.limit_with_swap})
    put(each, extra);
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
