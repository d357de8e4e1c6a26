#include "jobs/entered_cgroups.h"

#include <climits>

namespace pagelend::pager {
namespace {

/// Each is looked at on the loop.
constexpr size_t kMostCgroups = 1024;
constexpr Duration kLookInterval = 500ms;

}  // namespace

EnteredCgroups::EnteredCgroups(Timers& timers, kept::Id job, std::function<void()> on_kill)
    : job_(job), on_kill_(std::move(on_kill)), look_(timers, [this] { look(); }) {}

bool EnteredCgroups::add(const MemoryCgroup& cgroup) {
  if (cgroups_.contains(cgroup.path)) return true;
  if (cgroups_.size() == kMostCgroups || cgroup.path.native().size() > PATH_MAX) return false;
  const uint64_t on_machine = kills_on_machine();
  cgroups_[cgroup.path] = {
      job_, {0, cgroup.v1, cgroup.kills(), on_machine}, kept::tail_of(cgroup.path.native())};
  if (!look_.running()) look_.start_in(kLookInterval);
  return true;
}

void EnteredCgroups::inherit(const kept::Found<kept::Cgroup>& earlier) {
  cgroups_[earlier.text()] = {job_, *earlier, kept::tail_of(earlier.text())};
  look_.soon();
}

// A cgroup's count goes with it, so any kill on the machine just before that may have been its own.
bool EnteredCgroups::has_kill() {
  if (has_kill_ || cgroups_.empty()) return has_kill_;
  const uint64_t on_machine = kills_on_machine();
  std::erase_if(cgroups_, [&](const auto& each) {
    const auto& [path, record] = each;
    has_kill_ |= on_machine > record->kills_on_machine &&
                 MemoryCgroup{path, record->is_v1}.kills() > record->kills;
    if (std::error_code unknown; std::filesystem::exists(path, unknown)) return false;
    has_kill_ |= kills_on_machine() > record->kills_on_machine;
    return !has_kill_;
  });
  return has_kill_;
}

// The kernel counts a kill for the machine a moment before it does for the cgroup.
void EnteredCgroups::look() {
  const uint64_t cleared = std::exchange(last_count_, kills_on_machine());
  if (has_kill()) return on_kill_();
  for (auto& [path, record] : cgroups_)
    record->kills_on_machine = std::max(record->kills_on_machine, cleared);
  if (!cgroups_.empty()) look_.start_in(kLookInterval);
}

}  // namespace pagelend::pager
