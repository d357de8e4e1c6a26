#include "pager/audit.h"

namespace pagelend::pager {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kCloseInterval = 10ms;
/// Of one mapping, for pages that are there already.
constexpr size_t kMaxSearchedBytes = size_t{64} << 30U;
constexpr size_t kMaxAdoptedAtOnce = 256;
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

bool is_worth_noting(pid_t pid, const KernelMapping& mapping) {
  if (mapping.range.bytes() > kMaxSampledBytes && !mapping.anonymous) return true;
  const size_t enough = kWorthNotingBytes / kHalfBytes;
  const Range sample = mapping.range.within({0, mapping.range.start + kMaxSampledBytes});
  return populated_halves(pid, sample, enough).size() == enough;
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
      check_(job.node.chores, [this] { check(); }),
      next_check_(job.node.timers(), [this] { check_.ask(); }) {
  next_check_.start_in(kCloseInterval);
}

// Runs `look` on another thread, and then hands its result to `use`.
template <class Look, class Use>
void Audit::look(Look look, Use use) {
  ++looking_;
  const auto seen = std::make_shared<decltype(look())>();
  job_.node.errands.run(
      job_.user, [seen, look = std::move(look)] { *seen = look(); },
      lifetime_.guard([this, seen, use = std::move(use)] {
        --looking_;
        use(*seen);
      }));
}

// The few pages that faults fill meanwhile are left to the kernel.
void Audit::adopt_growth_at(uintptr_t address) {
  if (std::exchange(looking_at_growth_, true)) return;
  const auto adopt_gap = [this, address](const std::vector<KernelMapping>& mappings) {
    looking_at_growth_ = false;
    for (const KernelMapping& mapping : mappings) {
      if (!mapping.anonymous || !mapping.range.contains(address) || loader_.paused()) continue;
      Range gap = mapping.range;
      for (const Area& area : space_.areas().within(gap)) {
        if (area.range.end <= address) gap.start = area.range.end;
        if (area.range.start > address) gap.end = std::min(gap.end, area.range.start);
      }
      adopt(gap);
    }
  };
  look([pid = pid_] { return read_mappings(pid, "maps"); }, adopt_gap);
}

size_t Audit::bytes_outside() const {
  const auto [resident, page_tables] = size_of(pid_);
  return page_tables + resident - std::min(resident, space_.residency().size() * kPageBytes);
}

void Audit::check() {
  const size_t outside = bytes_outside();
  const size_t before = charged_;
  charge_for(outside);
  next_check_.start_in(adopts_() || charged_ > before + kRunPages ? kCloseInterval : kInterval);
  job_.peak_unpaged_bytes = std::max(job_.peak_unpaged_bytes, outside);
  if (looking_ > 0 || loader_.paused()) return;
  if (unsearched_.size() > 0) return search();
  if (const auto unexplained = std::exchange(unexplained_, {})) {
    const size_t left = std::min(outside, *unexplained);
    explained_ = left + std::max(left / 2, kWorthNotingBytes);
  }
  if (outside <= explained_ || !belongs_to(pid_, job_.user)) return;
  // smaps walks all page tables, which takes long in a large process, so only adoption reads it.
  look([pid = pid_, file = adopts_() ? "smaps" : "maps"] { return read_mappings(pid, file); },
       [this, outside](const std::vector<KernelMapping>& mappings) {
         if (loader_.paused()) return;
         unexplained_ = outside;
         inspect(mappings);
       });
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
  if (pages > charged_) job_.quota.charge_unbidden(pages - charged_);
  if (pages < charged_) job_.quota.release(charged_ - pages);
  job_.unpaged_pages += pages - charged_;
  job_.node.set_fixed(job_.node.unpaged_pages, charged_, pages);
}

void Audit::inspect(const std::vector<KernelMapping>& mappings) {
  std::vector<KernelMapping> large;
  size_t tried = 0;
  for (const KernelMapping& mapping : mappings) {
    if (mapping.executable || !space_.areas().within(mapping.range).empty()) continue;
    if (adopts_() && is_adoptable(mapping)) {
      if (++tried > kMaxAdoptedAtOnce) {
        unexplained_.reset();
        break;
      }
      if (adopt(mapping.range)) {
        unsearched_.put(
            {.range = mapping.range.within({0, mapping.range.start + kMaxSearchedBytes})});
        continue;
      }
    }
    if (mapping.range.bytes() >= kWorthNotingBytes) large.push_back(mapping);
  }
  search();
  if (large.empty()) return;
  look(
      [pid = pid_, large = std::move(large)] {
        std::vector<std::string> names;
        for (const KernelMapping& mapping : large) {
          if (is_worth_noting(pid, mapping)) names.push_back(describe(mapping));
        }
        return names;
      },
      [this](const std::vector<std::string>& names) {
        for (const std::string& name : names) job_.note(fmt::format("{} could not be paged", name));
      });
}

// Once it is watched, no page appears in it but through us.
bool Audit::adopt(Range range) {
  if (!space_.areas().within(range).empty() || !userfault_.watch(range)) return false;
  space_.map({.range = range});
  return true;
}

void Audit::search() {
  if (unsearched_.size() == 0) return;
  const Range range = unsearched_.within(unsearched_.first_part(job::kEverywhere, 1)).front().range;
  const auto take = [this, range](const std::vector<uintptr_t>& halves) {
    if (loader_.paused()) return;
    for (const uintptr_t half : halves) {
      const PageRef page = unsearched_.find(half) != nullptr ? space_.page_at(half) : PageRef{};
      if (page && !page->touched) space_.residency().adopt(page, Page::State::dirty);
    }
    forget({range.start, halves.size() < kSlicePages ? range.end : halves.back() + kHalfBytes});
    search();
  };
  look([pid = pid_, range] { return populated_halves(pid, range, kSlicePages); }, take);
}

}  // namespace pagelend::pager
