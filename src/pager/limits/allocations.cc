#include "pager/limits/allocations.h"

#include <sys/stat.h>

#include <algorithm>

#include "core/base/types.h"

namespace pagelend::pager {
namespace {

constexpr Duration kUpdateInterval = 50ms;
constexpr size_t kMinCapPages = 256;

size_t cap_pages(uint64_t limit_bytes, uint64_t others_bytes = 0) {
  return std::max(usable_bytes(limit_bytes, others_bytes) / kPageBytes, kMinCapPages);
}

// A user can make cgroups too, below one that has been delegated to them.
bool is_administrators(const MemoryCgroup& cgroup) {
  struct stat limit = {};
  return stat(cgroup.limit_file().c_str(), &limit) == 0 && limit.st_uid == 0;
}

}  // namespace

// The kernel's figures lag by some megabytes, and others may grow between two looks.
uint64_t usable_bytes(uint64_t limit_bytes, uint64_t others_bytes) {
  constexpr uint64_t kUsualOthersBytes = uint64_t{8} << 20U;
  constexpr uint64_t kMarginBytes = uint64_t{16} << 20U;
  const uint64_t usual =
      std::min(kUsualOthersBytes + kMarginBytes + limit_bytes / 32, limit_bytes / 2);
  const uint64_t unusual = others_bytes - std::min(others_bytes, kUsualOthersBytes);
  return limit_bytes - std::min(usual + unusual, limit_bytes / 16 * 15);
}

Allocations::Allocations(Timers& timers, size_t node_pages, std::filesystem::path root)
    : timers_(timers),
      node_pages_(node_pages),
      root_(std::move(root)),
      update_(timers, [this] { update_all(); }) {}

Allocations::Origin Allocations::origin_of(const ucred& process) const {
  return {process.uid, MachineMemory(root_, std::to_string(process.pid)).cgroups()};
}

std::vector<std::shared_ptr<Allocation>> Allocations::around(const Origin& origin,
                                                             const std::string& step,
                                                             uint64_t step_bytes) {
  std::vector<std::shared_ptr<Allocation>> found;
  const uint64_t installed = MachineMemory(root_).installed();
  for (const MemoryCgroup& cgroup : origin.cgroups) {
    const uint64_t limit = cgroup.limit();
    if (limit >= installed) continue;
    Watched& watched = cgroups_.try_emplace(cgroup.path, Watched{.cgroup = cgroup}).first->second;
    auto allocation = watched.allocation.lock();
    if (!allocation) {
      const bool entitles = limit / kPageBytes < node_pages_ && is_administrators(cgroup);
      allocation = std::make_shared<Allocation>(timers_, cap_pages(limit), entitles);
      watched = {.allocation = allocation, .cgroup = cgroup};
    }
    if (!origin.is_inherited) update(watched);
    found.push_back(std::move(allocation));
    update_.soon();
  }
  std::erase_if(steps_, [](const auto& known) { return known.second.expired(); });
  if (step_bytes == 0 || step_bytes >= installed) return found;
  std::weak_ptr<Allocation>& known = steps_[{origin.user, step}];
  found.push_back(known.expired() ? std::make_shared<Allocation>(timers_, cap_pages(step_bytes))
                                  : known.lock());
  known = found.back();
  return found;
}

void Allocations::update(Watched& watched) {
  const auto allocation = watched.allocation.lock();
  const uint64_t used = watched.cgroup.unreclaimable();
  const uint64_t others = used - std::min(used, allocation->occupied() * kPageBytes);
  watched.others_bytes = std::max(others, watched.others_bytes / 16 * 15);
  allocation->set_cap(cap_pages(watched.cgroup.limit(), watched.others_bytes));
}

// An inner cgroup's path comes later, so its division among the members is the one that stays.
void Allocations::update_all() {
  std::erase_if(cgroups_, [](const auto& known) { return known.second.allocation.expired(); });
  for (auto& [path, watched] : cgroups_) update(watched);
  if (!cgroups_.empty()) update_.start_in(kUpdateInterval);
}

}  // namespace pagelend::pager
