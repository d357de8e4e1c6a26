#include "launch/slurm/lift_pause.h"

#include <fcntl.h>
#include <sys/file.h>

#include <chrono>
#include <thread>

#include "heap/limits/changed_cgroups.h"

namespace pagelend::slurm {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPatience = std::chrono::minutes(2);
constexpr auto kInterval = std::chrono::milliseconds(10);
constexpr uint64_t kStepBytes = uint64_t{2} << 20U;

uint64_t number(const std::string& word) { return std::strtoull(word.c_str(), nullptr, 10); }

// The kernel takes a limit only once the use is below it, and a writer meanwhile refills what has
// been freed. So it comes down in small steps.
void lower(const std::filesystem::path& cgroup) {
  const pager::HeldSettings held(cgroup);
  while (held.limit.is_in_force()) {
    const uint64_t owners = number(held.limit.owners());
    const uint64_t used = number(read_word(cgroup / "memory.usage_in_bytes"));
    if (used <= owners + kStepBytes) break;
    held.limit.set(std::to_string(used - kStepBytes));
    if (number(read_word(held.limit.file())) != used - kStepBytes) return;
  }
  held.limit.restore();
  held.limit_with_swap.restore();
}

// One at a time lowers it, and any number of steps then keep it down.
bool try_pause(const std::filesystem::path& cgroup, const Fd& lock) {
  const auto is_lifted = [held = pager::HeldSettings(cgroup)] {
    return held.limit.is_in_force() || held.limit_with_swap.is_in_force();
  };
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) lower(cgroup);
  return !is_lifted() && flock(lock.get(), LOCK_SH | LOCK_NB) == 0 && !is_lifted();
}

}  // namespace

// With several slurmd on a machine, each has "slurm_" and its name.
LiftPause::LiftPause(uid_t user, uint32_t job) {
  for (const std::filesystem::path& top : folders_in("/sys/fs/cgroup/memory")) {
    if (!top.filename().native().starts_with("slurm")) continue;
    const std::filesystem::path cgroup = top / fmt::format("uid_{}/job_{}", user, job);
    Fd lock(open((cgroup / pager::HeldSettings::kLockFile).c_str(), O_WRONLY | O_CLOEXEC));
    if (!lock) continue;
    const Clock::time_point give_up = Clock::now() + kPatience;
    while (!try_pause(cgroup, lock) && Clock::now() < give_up)
      std::this_thread::sleep_for(kInterval);
    locks_.push_back(std::move(lock));
  }
}

// Slurm's children may have copies of the descriptors.
LiftPause::~LiftPause() {
  for (const Fd& lock : locks_) flock(lock.get(), LOCK_UN);
}

}  // namespace pagelend::slurm
