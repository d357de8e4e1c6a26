#include "launch/slurm/lift_pause.h"

#include <sys/file.h>

#include <chrono>
#include <thread>

#include "heap/limits/changed_cgroups.h"
#include "os/machine_memory.h"

namespace pagelend::slurm {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPatience = std::chrono::minutes(2);
constexpr auto kInterval = std::chrono::milliseconds(10);
constexpr uint64_t kStepBytes = uint64_t{2} << 20U;

uint64_t number(const std::string& word) { return std::strtoull(word.c_str(), nullptr, 10); }

// The kernel takes a limit only once the use is below it, and a writer meanwhile refills what has
// been freed. So it comes down in small steps. It must not come down on a job that has yet to make
// room, which could then not grow at all. That gives false.
bool lower(const std::filesystem::path& cgroup) {
  const pager::HeldSettings held(cgroup);
  const MemoryCgroup memory{cgroup, true};
  while (held.limit.is_in_force()) {
    const uint64_t owners = number(held.limit.owners());
    if (memory.unreclaimable() >= owners) return false;
    const uint64_t used = memory.usage();
    if (used <= owners + kStepBytes) break;
    held.limit.set(std::to_string(used - kStepBytes));
    if (number(read_word(held.limit.file())) != used - kStepBytes) return true;
  }
  held.limit.restore();
  held.limit_with_swap.restore();
  return true;
}

}  // namespace

// One at a time lowers it, and any number of steps then keep it down.
bool LiftPause::Paused::begin() {
  const pager::HeldSettings held(cgroup);
  const auto is_lifted = [&] {
    return held.limit.is_in_force() || held.limit_with_swap.is_in_force();
  };
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0 && is_lifted()) {
    const uint64_t owners = number(held.limit.owners());
    extra = std::max(number(read_word(held.limit.file())), owners + extra) - owners;
    if (!lower(cgroup)) end();
  }
  return !is_lifted() && flock(lock.get(), LOCK_SH | LOCK_NB) == 0 && !is_lifted();
}

// The node would lift it only at its next look. Slurm's children may have copies of the descriptor.
void LiftPause::Paused::end() {
  if (extra > 0 && flock(lock.get(), LOCK_EX | LOCK_NB) == 0 &&
      !pager::HeldSettings::was_lift_called_off(cgroup))
    pager::HeldSettings(cgroup).lift_by(extra);
  extra = 0;
  flock(lock.get(), LOCK_UN);
}

// With several slurmd on a machine, each has "slurm_" and its name.
LiftPause::LiftPause(uid_t user, uint32_t job) {
  for (const std::filesystem::path& top : folders_in("/sys/fs/cgroup/memory")) {
    if (!top.filename().native().starts_with("slurm")) continue;
    const std::filesystem::path cgroup = top / fmt::format("uid_{}/job_{}", user, job);
    Paused paused{cgroup, pager::HeldSettings::open_lock(cgroup)};
    if (!paused.lock) continue;
    const Clock::time_point give_up = Clock::now() + kPatience;
    while (!paused.begin() && Clock::now() < give_up) std::this_thread::sleep_for(kInterval);
    paused_.push_back(std::move(paused));
  }
}

LiftPause::~LiftPause() {
  for (Paused& each : paused_) each.end();
}

}  // namespace pagelend::slurm
