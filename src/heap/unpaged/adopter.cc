#include "heap/unpaged/adopter.h"

namespace pagelend::pager {
namespace {

/// Of one mapping, for pages that are there already.
constexpr size_t kMaxSearchedBytes = size_t{1} << 40U;
constexpr size_t kMaxWatchedAtOnce = 64;
constexpr size_t kSliceHalves = 2 * kSlicePages;

// Memory that has only been read shows no resident bytes, but a write to it would cause no fault.
bool may_hold_pages(const KernelMapping& mapping) {
  return mapping.writable || mapping.resident_bytes > 0;
}

}  // namespace

void take_fork_advice(AddressSpace& space, const KernelMapping& mapping) {
  space.set_fork_advice(mapping.range, mapping.has_flag("wf") ? MADV_WIPEONFORK : MADV_KEEPONFORK);
  space.set_fork_advice(mapping.range, mapping.has_flag("dc") ? MADV_DONTFORK : MADV_DOFORK);
}

Adopter::Adopter(Timers& timers, BlockingCalls blocking, Quota& quota, AddressSpace& space,
                 Userfault& userfault, Loader& loader, std::function<bool(uintptr_t)> prepay)
    : timers_(timers),
      blocking_(blocking),
      quota_(quota),
      space_(space),
      userfault_(userfault),
      loader_(loader),
      prepay_(std::move(prepay)),
      go_on_(timers, [this] { go_on(); }) {}

template <class Look, class Use>
void Adopter::look(Look look, Use use) {
  ++looking_;
  blocking_.fetch(std::move(look), lifetime_.guard([this, use = std::move(use)](const auto& seen) {
    --looking_;
    if (!loader_.paused()) use(seen);
    go_on();
  }));
}

// The flags: watched, marked with kNeverPagedAdvice, wiped or omitted on fork, locked, a growing
// stack.
bool Adopter::suits_raw_programs(const KernelMapping& mapping) {
  constexpr size_t kMinBytes = size_t{256} << 10U;
  return mapping.anonymous && mapping.writable && mapping.resident_bytes > 0 &&
         mapping.range.bytes() >= kMinBytes &&
         std::ranges::none_of(std::array{"um", "rr", "wf", "dc", "lo", "gd"},
                              [&](const char* code) { return mapping.has_flag(code); });
}

std::optional<bool> Adopter::try_to_adopt(Range range) {
  if (!space_.areas().within(range).empty()) return false;
  const std::optional<bool> is_watched = userfault_.watch(range);
  if (is_watched != true) return is_watched;
  space_.map({.range = range});
  queue_search(range);
  return true;
}

bool Adopter::adopt(Range range) {
  const std::optional<bool> is_adopted = try_to_adopt(range);
  if (!is_adopted) loader_.after_stall([this, range] { adopt(range); });
  return is_adopted.value_or(true);
}

void Adopter::adopt_all(Everything everything, std::function<void()> done) {
  everything_ = std::move(everything);
  done_ = std::move(done);
  must_read_all_ = true;
  go_on();
}

bool Adopter::adopt_early(Range range) {
  if (!done_ || loader_.is_stalled() || loader_.paused()) return false;
  // It may have been watched before there were lanes.
  if (userfault_.blocking().stripes().cover(range.start) && userfault_.watch(range) != true)
    return false;
  watch_gaps(range);
  return true;
}

void Adopter::read_all() {
  look(
      [process = process_] { return read_mappings(process, "smaps"); },
      [this](const std::vector<KernelMapping>& mappings) {
        must_read_all_ = false;
        for (KernelMapping mapping : mappings) {
          if (mapping.is_agents() || (everything_.makes_raw_calls && suits_raw_programs(mapping))) {
            unwatched_.push_back(std::move(mapping));
            continue;
          }
          const Range whole = mapping.range;
          for (const Range part : everything_.also) {
            mapping.range = whole.within(part);
            if (mapping.anonymous && !mapping.range.empty()) unwatched_.push_back(mapping);
          }
        }
      });
}

// A child that was forked in the middle of this has a part already, and perhaps only in our tables.
void Adopter::watch_gaps(Range range) {
  uintptr_t start = range.start;
  for (const Area& area : space_.areas().within(range)) {
    if (start < area.range.start) space_.map({.range = {start, area.range.start}});
    start = area.range.end;
  }
  if (start < range.end) space_.map({.range = {start, range.end}});
}

void Adopter::watch_next() {
  const KernelMapping& mapping = unwatched_.front();
  const std::optional<bool> is_watched = userfault_.watch(mapping.range);
  if (!is_watched) return loader_.after_stall([this] { watch_next(); });
  if (*is_watched) {
    watch_gaps(mapping.range);
    take_fork_advice(space_, mapping);
    if (may_hold_pages(mapping)) queue_search(mapping.range);
  }
  unwatched_.pop_front();
  if (unwatched_.empty()) userfault_.wake_all();
}

// The few pages that faults fill meanwhile are found by the search.
void Adopter::adopt_growth_at(uintptr_t address) {
  if (process_.pid() == 0 || std::exchange(looking_at_growth_, true)) return;
  const auto adopt_gap = [this, address](const std::vector<KernelMapping>& mappings) {
    looking_at_growth_ = false;
    for (const KernelMapping& mapping : mappings) {
      if (!mapping.anonymous || !mapping.range.contains(address) || loader_.paused()) continue;
      Range gap = mapping.range;
      for (const AreaMap* taken : {&space_.areas(), &space_.unconfirmed()}) {
        for (const Area& area : taken->within(gap)) {
          if (area.range.end <= address) gap.start = area.range.end;
          if (area.range.start > address) gap.end = std::min(gap.end, area.range.start);
        }
      }
      if (space_.unconfirmed().within(gap).empty()) adopt(gap);
    }
  };
  blocking_.fetch([process = process_] { return read_mappings(process, "maps"); },
                  lifetime_.guard(adopt_gap));
}

void Adopter::avoid(Range range) {
  constexpr size_t kMaxAvoided = 4096;
  avoided_.put({.range = avoided_.size() < kMaxAvoided ? range : job::kEverywhere});
}

void Adopter::queue_search(Range range) {
  unsearched_.put({.range = range.within({0, range.start + kMaxSearchedBytes})});
  go_on_.soon();
}

void Adopter::go_on() {
  if (looking_ > 0) return;
  if (loader_.is_stalled() || loader_.paused()) return go_on_.start_in(loader_.retry_delay());
  // What a parked process adopts is not charged, so this one keeps its reservation meanwhile.
  if (space_.residency().awaits_disk()) return go_on_.start_in(kLongestRetryDelay);
  if (must_read_all_) return read_all();
  if (!take_found()) return;
  for (size_t left = kMaxWatchedAtOnce; !unwatched_.empty(); watch_next()) {
    if (left-- == 0 || loader_.paused()) return go_on_.next_turn();
  }
  if (unsearched_.size() > 0) {
    std::vector<Range> ranges;
    for (const Area& area :
         unsearched_.within(unsearched_.first_part(job::kEverywhere, kMaxWatchedAtOnce))) {
      ranges.push_back(area.range);
    }
    return look(
        [process = process_, ranges] {
          const Fd pagemap = open_pagemap(process);
          std::vector<uintptr_t> halves;
          for (const Range range : ranges) {
            const auto found = populated_halves(pagemap, range, kSliceHalves - halves.size());
            halves.insert(halves.end(), found.begin(), found.end());
          }
          return halves;
        },
        [this, ranges](const std::vector<uintptr_t>& halves) {
          found_.assign(halves.begin(), halves.end());
          const uintptr_t end =
              halves.size() < kSliceHalves ? job::kEverywhere.end : halves.back() + kOsPageBytes;
          for (const Range range : ranges) {
            if (range.start < end) searched_.push_back(range.within({0, end}));
          }
        });
  }
  if (!done_) return;
  // A child's fork must be known to have come before the end, so that it does the same.
  if (userfault_.has_event()) return go_on_.start_in(kRetryDelay);
  std::exchange(done_, {})();
}

bool Adopter::take_found() {
  for (; !found_.empty(); found_.pop_front()) {
    const uintptr_t half = found_.front();
    const PageRef page = unsearched_.find(half) != nullptr ? space_.page_at(half) : PageRef{};
    if (!page || page->touched || page.chunk->file) continue;
    if (avoided_.size() > 0 && !avoided_.within(page.range()).empty()) continue;
    if (!prepay_(half) && !space_.residency().parked()) {
      if (!has_room()) return false;
      room_.split_off_one();
    }
    space_.residency().adopt(page, Page::State::dirty);
    if (everything_.is_shared) space_.count_forked(page);
  }
  room_ = {};
  for (const Range range : std::exchange(searched_, {})) forget(range);
  return true;
}

// The node may be full of nothing but reservations that wait as this one does. A few pages are then
// adopted all the same, so that there is something to evict. They are in memory already. That is an
// excess, so the wait must outlast evictions that are merely slow.
bool Adopter::has_room() {
  constexpr Duration kPatience = 1s;
  constexpr size_t kFewPages = 256;
  if (room_.pages() > 0) return true;
  if (!asked_at_) {
    asked_at_ = timers_.now();
    quota_.charge(quota_.longest_run(), lifetime_.guard([this](Charge charge) {
      asked_at_.reset();
      room_ = std::move(charge);
      go_on_.soon();
    }));
  } else if (timers_.now() - *asked_at_ >= kPatience && space_.residency().size() < kFewPages) {
    quota_.charge_unbidden(kFewPages);
    room_ = Charge(quota_, kFewPages);
  }
  if (room_.pages() == 0) go_on_.no_later_than(timers_.now() + kPatience / 16);
  return room_.pages() > 0;
}

}  // namespace pagelend::pager
