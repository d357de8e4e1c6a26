#include "heap/limits/allocations.h"

#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "core/base/types.h"
#include "heap/limits/slurm_step.h"
#include "os/descendants.h"

namespace pagelend::pager {
namespace {

constexpr Duration kUpdateInterval = 50ms;
/// While no cgroup has a limit.
constexpr Duration kIdleInterval = 250ms;
/// Slurm looks once a second at most.
constexpr Duration kStepInterval = 100ms;
constexpr size_t kMinCapPages = 256;
/// The kernel's figures lag by some megabytes, and others may grow between two looks.
constexpr uint64_t kMarginBytes = uint64_t{16} << 20U;

size_t cap_pages(uint64_t limit_bytes, uint64_t others_bytes = 0) {
  return std::max(usable_bytes(limit_bytes, others_bytes) / kPageBytes, kMinCapPages);
}

std::string slurm_job_of(const std::string& step) { return step.substr(0, step.find('.')); }

// From 26.05 on, Slurm names it by an id of its own, which is "s" and 13 digits or capitals.
bool is_cgroup_of(const std::string& slurm_job, const std::string& name) {
  const auto is_digit = [](uint8_t letter) {
    return std::isdigit(letter) != 0 || std::isupper(letter) != 0;
  };
  return name == "job_" + slurm_job || (name.size() == 14 && name[0] == 's' &&
                                        std::all_of(name.begin() + 1, name.end(), is_digit));
}

// A user can make cgroups too, below one that has been delegated to them.
bool is_administrators(const MemoryCgroup& cgroup) {
  struct stat limit = {};
  return stat(cgroup.limit_file().c_str(), &limit) == 0 && limit.st_uid == 0;
}

// As Slurm counts it, with a shared page in each process that maps it. One runner may have started
// another. Those that have gone are forgotten.
uint64_t resident_bytes_from(std::set<pid_t>& runners) {
  std::set<pid_t> all = runners;
  for (const pid_t runner : runners)
    std::ranges::copy(descendants_of(runner), std::inserter(all, all.end()));
  uint64_t pages = 0;
  for (const pid_t each : all) {
    uint64_t size = 0;
    uint64_t resident = 0;
    std::ifstream(fmt::format("/proc/{}/statm", each)) >> size >> resident;
    if (resident == 0) runners.erase(each);
    pages += resident;
  }
  return pages * getpagesize();
}

void follow(Allocation& allocation, uint64_t limit, uint64_t used, uint64_t& others_bytes) {
  const uint64_t occupied = allocation.occupied() * kPageBytes;
  others_bytes = std::max(used - std::min(used, occupied), others_bytes / 16 * 15);
  allocation.has_large_others = others_bytes > limit / 4;
  allocation.set_cap(cap_pages(limit, others_bytes));
  allocation.discount_unpaged((occupied - std::min(occupied, used + kMarginBytes)) / kPageBytes,
                              cap_pages(limit, limit));
}

}  // namespace

uint64_t usable_bytes(uint64_t limit_bytes, uint64_t others_bytes) {
  constexpr uint64_t kUsualOthersBytes = uint64_t{8} << 20U;
  const uint64_t usual =
      std::min(kUsualOthersBytes + kMarginBytes + limit_bytes / 32, limit_bytes / 2);
  const uint64_t unusual = others_bytes - std::min(others_bytes, kUsualOthersBytes);
  return limit_bytes - std::min(usual + unusual, limit_bytes / 16 * 15);
}

Allocations::Allocations(Timers& timers, size_t node_pages, std::filesystem::path root)
    : timers_(timers),
      node_pages_(node_pages),
      root_(std::move(root)),
      update_(timers, [this] { update_all(); }),
      update_steps_(timers, [this] { update_steps(); }) {}

Allocations::~Allocations() {
  writer_.stop();
  changed_.restore_all_but({});
}

void Allocations::keep_notes_in(const std::filesystem::path& run_dir) {
  changed_ = ChangedCgroups(run_dir);
  must_restore_ = true;
  update_.soon();
}

Allocations::Origin Allocations::origin_of(const ucred& process) const {
  return {process.uid, process.pid, MachineMemory(root_, std::to_string(process.pid)).cgroups()};
}

std::vector<std::shared_ptr<Allocation>> Allocations::around(const Origin& origin,
                                                             const std::string& step,
                                                             uint64_t step_bytes,
                                                             uint64_t job_bytes) {
  std::vector<std::shared_ptr<Allocation>> found;
  for (const MemoryCgroup& cgroup : origin.cgroups) {
    auto allocation = cgroups_[cgroup.path].allocation.lock();
    if (!allocation) cgroups_.erase(cgroup.path);
    Watched& watched = cgroups_[cgroup.path];
    if (!allocation) {
      const uint64_t limit = cgroup.limit() < installed_ ? cgroup.limit() : UINT64_MAX;
      watched.allocation = allocation = std::make_shared<Allocation>(timers_, cap_pages(limit));
      watched.cgroup = cgroup;
    }
    found.push_back(std::move(allocation));
    update_.soon();
  }
  allow_lifts(origin);
  for (const MemoryCgroup& cgroup : origin.cgroups) {
    if (!origin.is_inherited) update(cgroups_[cgroup.path]);
  }
  // Slurm does not add up the processes of a step that it keeps in a cgroup. With an
  // AllowedRAMSpace of over 100, that cgroup's limit is higher than the step's.
  const std::string job = slurm_job_of(step);
  const auto enforces = [&](const MemoryCgroup& cgroup) {
    return cgroup.limit() <= step_bytes ||
           (cgroup.limit() < installed_ && is_cgroup_of(job, cgroup.path.filename()));
  };
  if (step_bytes == 0 || std::ranges::any_of(origin.cgroups, enforces)) return found;
  if (job_bytes != 0 && job_bytes < installed_) found.push_back(join_step(origin, job, job_bytes));
  if (step_bytes < installed_ && (job_bytes == 0 || step_bytes < job_bytes))
    found.push_back(join_step(origin, step, step_bytes));
  return found;
}

std::shared_ptr<Allocation> Allocations::join_step(const Origin& origin, const std::string& name,
                                                   uint64_t bytes) {
  Step& known = steps_[{origin.user, name}];
  std::shared_ptr<Allocation> allocation = known.allocation.lock();
  if (!allocation) {
    allocation = std::make_shared<Allocation>(timers_, cap_pages(bytes));
    allocation->counts_mappings = true;
    known = {.allocation = allocation, .bytes = bytes};
  }
  known.runners.insert(origin.process);
  update_steps_.no_later_than(timers_.now() + kStepInterval);
  return allocation;
}

Allowance Allocations::allowance_for(uid_t user, const std::string& step,
                                     const kept::Terms& terms) {
  const bool has_asked = terms.borrow_bytes != 0 || terms.slurm_borrow_bytes != 0;
  const auto limit_for = [&](uint64_t bytes) {
    if (bytes != 0) return bytes / kPageBytes;
    return has_asked ? Allowance::kUnlimited : default_borrow_pages;
  };
  std::erase_if(allowances_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<Allowance> outer;
  const auto join = [&](const std::string& name, const Allowance& if_first) {
    std::weak_ptr<Allowance>& known = allowances_[{user, name}];
    known = outer = known.expired() ? std::make_shared<Allowance>(if_first) : known.lock();
  };
  if (max_borrow_pages != Allowance::kUnlimited)
    join("", {.is_sites = true, .limit = max_borrow_pages});
  // A user chooses the step's name, so no name may pass for the site's.
  if (!step.empty())
    join("job " + slurm_job_of(step),
         {.limit = limit_for(terms.slurm_borrow_bytes), .outer = outer});
  return {.limit = limit_for(terms.borrow_bytes), .outer = outer};
}

// A Slurm job's own cgroups are the one that is named after it, and those of its steps and tasks.
void Allocations::allow_lifts(const Origin& origin) {
  if (origin.cgroups.empty() || !origin.cgroups.front().v1) return;
  const auto step =
      std::ranges::count(lift_cgroups, "slurm") > 0 ? step_around(origin.process) : std::nullopt;
  bool is_jobs = false;
  for (const MemoryCgroup& cgroup : origin.cgroups) {
    const std::string name = cgroup.path.filename();
    is_jobs = is_jobs ? name.starts_with("step_") || name.starts_with("task_")
                      : step && step->is_paged && name == "job_" + slurm_job_of(step->name);
    const bool is_named = std::ranges::any_of(lift_cgroups, [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), cgroup.path.c_str(), FNM_PATHNAME) == 0;
    });
    if (is_jobs || is_named) cgroups_[cgroup.path].may_lift = can_change(cgroup);
  }
}

// A node must not be slowed down while it makes room.
bool Allocations::can_change(const MemoryCgroup& cgroup) const {
  return geteuid() == 0 &&
         std::ranges::count(MachineMemory(root_).cgroups(), cgroup.path, &MemoryCgroup::path) == 0;
}

void Allocations::update(Watched& watched) {
  const auto allocation = watched.allocation.lock();
  const MemoryCgroup& cgroup = watched.cgroup;
  const bool had_limit = watched.limit < installed_;
  uint64_t limit = cgroup.limit();
  if (std::exchange(watched.limit, limit) != limit)
    allocation->set_entitles(limit / kPageBytes < node_pages_ && is_administrators(cgroup));
  if (limit >= installed_) {
    if (watched.brake || watched.lift) must_restore_ = true;
    watched.brake.reset();
    watched.lift.reset();
    return allocation->set_cap(cap_pages(UINT64_MAX));
  }
  if (!had_limit && !cgroup.v1 && !read_word(cgroup.path / "memory.high").empty() &&
      can_change(cgroup))
    watched.brake.emplace(cgroup, writer_, changed_);
  if (watched.may_lift && !watched.lift) watched.lift.emplace(cgroup, writer_, changed_);
  const uint64_t used = cgroup.unreclaimable() + (cgroup.v1 ? watched.tables.bytes(cgroup) : 0);
  if (watched.brake) limit = watched.brake->update(timers_.now(), limit, used, allocation->held());
  follow(*allocation, limit, used, watched.others_bytes);
  if (!watched.lift) return;
  const bool awaits_disk = used > limit && member_awaits_disk(*allocation);
  if (!watched.lift->update(limit, used, allocation->evictable() * kPageBytes, awaits_disk))
    end_members(*allocation);
}

void Allocations::restore_unused() {
  if (!is_restoring_ && !must_restore_) return;
  update_.no_later_than(timers_.now() + kIdleInterval);
  if (is_restoring_.exchange(true)) return;
  must_restore_ = false;
  std::set<std::filesystem::path> kept;
  for (const auto& [path, watched] : cgroups_) {
    if (watched.brake || watched.lift) kept.insert(path);
  }
  writer_.run([this, kept] {
    if (!changed_.restore_all_but(kept)) must_restore_ = true;
    is_restoring_ = false;
  });
}

// An inner cgroup's path comes later, so its division among the members is the one that stays.
void Allocations::update_all() {
  if (std::erase_if(cgroups_, [](const auto& known) { return known.second.allocation.expired(); }) >
      0)
    must_restore_ = true;
  for (auto& [path, watched] : cgroups_) {
    update(watched);
    update_.no_later_than(timers_.now() +
                          (watched.limit < installed_ ? kUpdateInterval : kIdleInterval));
  }
  restore_unused();
}

void Allocations::update_steps() {
  const Time began = Time::clock::now();
  std::erase_if(steps_, [](const auto& known) { return known.second.allocation.expired(); });
  for (auto& [name, step] : steps_) {
    follow(*step.allocation.lock(), step.bytes, resident_bytes_from(step.runners),
           step.others_bytes);
  }
  // Looking takes at most a twentieth of the time.
  const Duration took = Time::clock::now() - began;
  if (!steps_.empty()) update_steps_.start_in(std::max(kStepInterval, 20 * took));
}

}  // namespace pagelend::pager
