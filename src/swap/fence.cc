#include "swap/fence.h"

#include <sys/inotify.h>

#include <algorithm>

#include "swap/cgroup_files.h"

namespace pagelend::swap {

namespace fs = std::filesystem;

Fence::Fence(MemoryCgroup root)
    : root_(std::move(root)),
      writes_(must(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "cannot watch cgroups")) {}

void Fence::enclose(const std::set<fs::path>& jobs) {
  hear_owners();
  enclose(root_.path, jobs);
}

// Under cgroup v1 the newest cgroups may have our zero and no record yet.
void Fence::lift() {
  enclose({});
  lift(root_.path);
}

void Fence::hear_owners() {
  std::set<int> written;
  for (inotify_event event{}; read(writes_.get(), &event, sizeof event) > 0;) {
    written.insert(event.wd);
  }
  std::erase_if(watches_, [&](const auto& each) {
    const auto& [cgroup, watch] = each;
    if (!written.contains(watch) && access(cgroup.c_str(), F_OK) == 0) return false;
    inotify_rm_watch(writes_.get(), watch);
    // Under v1 a zero without a record would pass for an inherited one.
    const Override setting = setting_of(cgroup);
    setting.set("0", read_word(setting.file()));
    return true;
  });
}

// Under cgroup v2 a limit binds everything below it, so the way down to a job must be open, and is
// opened only once all that branches off it is closed. Under v1 each cgroup has its own setting.
void Fence::enclose(const fs::path& cgroup, const std::set<fs::path>& jobs) {
  const bool is_job = jobs.contains(cgroup);
  const bool on_the_way =
      !root_.v1 && (cgroup == root_.path || std::ranges::any_of(jobs, [&](const fs::path& job) {
                      return lies_within(job, cgroup);
                    }));
  if (!is_job && (on_the_way || root_.v1)) {
    for (const fs::path& child : folders_in(cgroup)) enclose(child, jobs);
  }
  if (!is_job && !on_the_way) return close(cgroup);
  if (const auto watch = watches_.extract(cgroup)) inotify_rm_watch(writes_.get(), watch.mapped());
  setting_of(cgroup).restore();
}

void Fence::lift(const fs::path& cgroup) const {
  setting_of(cgroup).restore();
  Override(cgroup, "memory.high").restore();
  for (const fs::path& child : folders_in(cgroup)) lift(child);
}

void Fence::close(const fs::path& cgroup) {
  const Override setting = setting_of(cgroup);
  if (!setting.is_in_force()) {
    if (const auto old = watches_.extract(cgroup)) inotify_rm_watch(writes_.get(), old.mapped());
    setting.set("0", owners_setting(cgroup));
  }
  if (watches_.contains(cgroup)) return;
  const int watch = inotify_add_watch(writes_.get(), setting.file().c_str(), IN_MODIFY);
  if (watch >= 0) watches_[cgroup] = watch;
}

// Under v1 a new cgroup copies its parent's setting. Children are closed before their parents, so
// one that has no record below a parent that has is new.
std::string Fence::owners_setting(const fs::path& cgroup) const {
  std::string value = setting_of(cgroup).owners();
  if (!root_.v1 || value != "0") return value;
  for (fs::path outer = cgroup; outer != root_.path;) {
    outer = outer.parent_path();
    if (setting_of(outer).is_in_force()) return setting_of(outer).owners();
  }
  return value;
}

}  // namespace pagelend::swap
