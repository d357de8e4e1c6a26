#include "pager/audit.h"

namespace pagelend::pager {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kCloseInterval = 10ms;
/// Of one mapping, for pages that are there already.
constexpr size_t kMaxSearchedBytes = size_t{64} << 30U;
/// Of one mapping, to see whether it is worth a note.
constexpr size_t kMaxSampledBytes = size_t{256} << 20U;
/// What code, tables and small stacks usually take.
constexpr size_t kUsualBytes = size_t{8} << 20U;
constexpr size_t kWorthNotingBytes = size_t{4} << 20U;

// The flags: watched, marked with kNeverPagedAdvice, wiped or omitted on fork, locked, a growing
// stack.
bool is_adoptable(const KernelMapping& mapping) {
  constexpr size_t kMinBytes = size_t{256} << 10U;
  return mapping.anonymous && mapping.writable && mapping.resident_bytes > 0 &&
         mapping.range.bytes() >= kMinBytes &&
         std::ranges::none_of(std::array{"um", "rr", "wf", "dc", "lo", "gd"},
                              [&](const char* code) { return mapping.has_flag(code); });
}

std::string describe(const KernelMapping& mapping) {
  if (mapping.name == "[stack]") return "the main thread's stack";
  if (mapping.anonymous) return "memory that was not mapped through the C library";
  if (mapping.shared && mapping.writable) return fmt::format("the shared memory {}", mapping.name);
  return fmt::format("the kernel's mapping of {}", mapping.name);
}

}  // namespace

Audit::Audit(JobContext& job, AddressSpace& space, Userfault& userfault, const Loader& loader,
             pid_t pid, std::function<bool()> adopts)
    : job_(job),
      space_(space),
      userfault_(userfault),
      loader_(loader),
      pid_(pid),
      adopts_(std::move(adopts)),
      explained_(kUsualBytes),
      check_(job.node.timers(), [this] { check(); }) {
  check_.start_in(kCloseInterval);
}

void Audit::adopt_growth_at(uintptr_t address) {
  for (const KernelMapping& mapping : read_mappings(pid_, "maps")) {
    if (!mapping.anonymous || !mapping.range.contains(address)) continue;
    Range gap = mapping.range;
    for (const Area& area : space_.areas().within(gap)) {
      if (area.range.end <= address) gap.start = area.range.end;
      if (area.range.start > address) gap.end = std::min(gap.end, area.range.start);
    }
    adopt(gap);
  }
}

size_t Audit::bytes_outside() const {
  const size_t resident = resident_bytes(pid_);
  return resident - std::min(resident, space_.residency().size() * kPageBytes);
}

void Audit::check() {
  const size_t outside = bytes_outside();
  const size_t before = charged_;
  charge_for(outside);
  check_.start_in(adopts_() || charged_ > before + kRunPages ? kCloseInterval : kInterval);
  job_.peak_unpaged_bytes = std::max(job_.peak_unpaged_bytes, outside);
  if (outside <= explained_ || loader_.paused()) return;
  inspect();
  const size_t left = std::min(outside, bytes_outside());
  explained_ = left + std::max(left / 2, kWorthNotingBytes);
}

void Audit::charge_for(size_t outside_bytes) {
  const auto room = [&](size_t limit, size_t charged) {
    return 3 * limit / 8 - (charged - charged_);
  };
  set_charge(std::min({(outside_bytes - std::min(outside_bytes, kUsualBytes)) / kPageBytes,
                       room(job_.quota.limit(), job_.unpaged_pages),
                       room(job_.node.cache.memory.limit(), job_.node.unpaged_pages)}));
}

void Audit::set_charge(size_t pages) {
  if (pages > charged_) job_.quota.force_charge(pages - charged_);
  if (pages < charged_) job_.quota.release(charged_ - pages);
  job_.unpaged_pages += pages - charged_;
  job_.node.set_fixed(job_.node.unpaged_pages, charged_, pages);
}

// smaps walks all page tables, which takes long in a large process, so only adoption reads it.
void Audit::inspect() {
  if (!belongs_to(pid_, job_.user)) return;
  for (const KernelMapping& mapping : read_mappings(pid_, adopts_() ? "smaps" : "maps")) {
    if (mapping.executable || !space_.areas().within(mapping.range).empty()) continue;
    if (adopts_() && is_adoptable(mapping) && adopt(mapping.range)) continue;
    if (mapping.range.bytes() < kWorthNotingBytes) continue;
    size_t resident = 0;
    each_populated(pid_, mapping.range.within({0, mapping.range.start + kMaxSampledBytes}),
                   [&](uintptr_t /*address*/) { resident += kHalfBytes; });
    const bool sampled = mapping.range.bytes() > kMaxSampledBytes && !mapping.anonymous;
    if (sampled || resident >= kWorthNotingBytes) {
      job_.note(fmt::format("{} could not be paged", describe(mapping)));
    }
  }
}

// Once it is watched, no page appears in it but through us.
bool Audit::adopt(Range range) {
  if (!space_.areas().within(range).empty() || !userfault_.watch(range)) return false;
  space_.map({.range = range});
  each_populated(pid_, range.within({0, range.start + kMaxSearchedBytes}), [&](uintptr_t address) {
    const PageRef page = space_.page_at(address);
    if (page && !page->resident()) space_.residency().adopt(page, Page::State::dirty);
  });
  return true;
}

}  // namespace pagelend::pager
