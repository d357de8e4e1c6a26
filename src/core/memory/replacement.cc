#include "core/memory/replacement.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/age_counter.h"
#include "core/base/check.h"
#include "core/base/tuning.h"

namespace pagelend {
namespace {

/// In one turn of the loop. A process that stops or exits can leave millions of stale entries.
constexpr size_t kMaxLookedAt = 16384;
/// Newcomers have this part of the resident pages, which is more than a stream reads ahead.
constexpr size_t kNewcomersPart = 20;
/// Lent pages go first while more than this share of other victims must be pushed.
constexpr double kOftenPushed = 0.3;
constexpr double kPushesRecalled = 32;
/// This part of each batch is chosen as usual even then, or nothing would tell which is better.
constexpr size_t kUsualPart = 16;
/// Each entry's page is two misses in the processor's cache away, and this many can overlap.
constexpr size_t kLookedUpAtOnce = 32;

/// PageUse::mark, while the page is queued.
struct Mark {
  /// That of its entry.
  uint32_t check : 8;
  /// It is about to be used until Replacement::clock has come to this.
  uint32_t until : 15;
  /// And not only because it has just come.
  uint32_t is_foreseen : 1;
  uint32_t unused : 8;
};
constexpr uint32_t kClockMask = (1U << 15U) - 1;
/// The clock ticks at most two to this power times while as many pages come as memory holds.
constexpr unsigned kTickBits = 9;

Mark mark_of(const PageUse& use) { return std::bit_cast<Mark>(uint32_t{use.mark}); }
void set_mark(PageUse& use, Mark mark) {
  use.mark = std::bit_cast<uint32_t>(mark) & PageUse::kMarkMask;
}

}  // namespace

Replacement::Replacement(Timers& timers, size_t memory_pages)
    : timers_(timers),
      classes_(memory_pages),
      stale_allowance_(std::clamp<size_t>(memory_pages / 256, 1, 64)),
      tick_shift_(static_cast<unsigned>(std::bit_width(memory_pages >> kTickBits))),
      foresight_(Tuning{memory_pages}.scout_lead * 3 / 2) {}

void Replacement::set_residence(ResidenceId id, Residence* residence) {
  if (id >= residences_.size()) residences_.resize(id + 1);
  residences_[id] = residence;
}

void Replacement::add(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.resident == 0);
  const bool was_foreseen = use.touched == 1;
  if (use.evicted == 1) classes_.returned(use, was_foreseen);
  use.resident = 1;
  use.touched = 0;
  ++size_;
  enqueue(residence, key, use);
  if (was_foreseen) foresee(use);
}

void Replacement::remove(PageUse& use) {
  PL_CHECK(use.resident == 1 && leaving_ >= use.leaving);
  leaving_ -= use.leaving;
  --size_;
  if (use.leaving == 1) classes_.evicted(use, timers_.now());
  use.resident = use.leaving = use.touched = 0;
}

void Replacement::keep(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.leaving == 1);
  use.leaving = 0;
  --leaving_;
  enqueue(residence, key, use);
}

void Replacement::foresee(PageUse& use) const {
  if (use.resident == 0) return void(use.touched = 1);
  set_mark(use, {.check = mark_of(use).check,
                 .until = (clock(foresight_) + 1) & kClockMask,
                 .is_foreseen = 1});
}

uint32_t Replacement::clock(size_t later) const {
  return static_cast<uint32_t>((last_ticket_ + later) >> tick_shift_);
}

bool Replacement::is_about_to_be_used(const PageUse& use) const {
  return ((mark_of(use).until - clock(0) - 1) & kClockMask) < (1U << kTickBits) / 8;
}

size_t Replacement::take(size_t most, Victims& victims, bool disk_lags) {
  const double costly = pushed_ + (disk_lags ? written_ : 0);
  size_t taken =
      costly > kOftenPushed ? take_lent(most * (kUsualPart - 1) / kUsualPart, victims) : 0;
  while (taken < most) {
    const std::optional<Entry> victim = next_victim(false);
    if (!victim) break;
    taken += take_run(*victim, PageClasses::neighbour, most - taken, victims);
  }
  return taken;
}

size_t Replacement::take_oldest(size_t most, Victims& victims) {
  size_t taken = 0;
  while (taken < most) {
    const std::optional<Entry> victim = next_victim(true);
    if (!victim) break;
    taken += take_run(*victim, PageClasses::neighbour, 1, victims);
  }
  return taken;
}

bool Replacement::is_interrupted() const {
  return looked_at_ == timers_.now() && looked_ > kMaxLookedAt;
}

void Replacement::enqueue(ResidenceId residence, uint64_t key, PageUse& use) {
  const auto check = static_cast<uint8_t>(mix(++last_ticket_));
  set_mark(use, {.check = check, .until = clock(size_ / kNewcomersPart + 1) & kClockMask});
  newcomers_.push({key, residence, check});
  ++entries_;
  if (last_ticket_ % kLookedUpAtOnce == 0) expect_upcoming(newcomers_);
  for (int moved = 0; moved < 2 && newcomers_.size() > size_ / kNewcomersPart + 1; ++moved) {
    const Entry entry = newcomers_.pop_oldest();
    if (const PageUse* settled = use_of(entry)) {
      queues_.at(PageClasses::class_of(*settled)).push(entry);
    } else {
      --entries_;
    }
  }
  if (entries_ > size_ + size_ / 4 + stale_allowance_) sweep();
}

PageUse* Replacement::use_of(Entry entry) const {
  Residence* residence = residences_[entry.residence];
  PageUse* use = residence != nullptr ? residence->use_of(entry.key) : nullptr;
  const bool queued = use != nullptr && use->resident == 1 && use->leaving == 0;
  return queued && mark_of(*use).check == entry.check ? use : nullptr;
}

void Replacement::expect_upcoming(const PageQueue& queue) const {
  if (queue.upcoming() < kLookedUpAtOnce) return;
  std::array<uint64_t, kLookedUpAtOnce> keys{};
  for (size_t place = 0; uint64_t& key : keys) key = queue.upcoming(place++).key;
  if (Residence* residence = residences_[queue.upcoming(0).residence]) residence->expect(keys);
}

// At least one entry in five is stale, so eight steps clear more than a new page adds.
void Replacement::sweep() {
  constexpr int kSteps = 8;
  for (PageQueue& queue : queues_) {
    entries_ -= queue.size();
    for (int step = 0; step < kSteps; ++step) {
      if (queue.upcoming() % kLookedUpAtOnce == 0) expect_upcoming(queue);
      queue.sweep([this](Entry entry) { return use_of(entry) != nullptr; });
    }
    entries_ += queue.size();
  }
}

std::optional<Replacement::Entry> Replacement::next_victim(bool oldest) {
  while (entries_ > 0) {
    PageClasses::Each<size_t> sizes{};
    std::ranges::transform(queues_, sizes.begin(), &PageQueue::size);
    const bool settled = entries_ > newcomers_.size();
    auto source = settled ? classes_.choose(sizes) : PageClasses::Source{};
    if (oldest) source.way = PageClasses::oldest;
    PageQueue& queue = settled ? queues_.at(source.page_class) : newcomers_;
    while (queue.size() > 0) {
      if (!may_look()) return std::nullopt;
      const Entry entry =
          source.way == PageClasses::newest ? queue.pop_newest() : queue.pop_oldest();
      PageUse* use = use_of(entry);
      if (use != nullptr &&
          (use->touched == 1 || (mark_of(*use).is_foreseen == 1 && is_about_to_be_used(*use)))) {
        if (use->touched == 1) PageClasses::promote(*use);
        use->touched = 0;
        --entries_;
        enqueue(static_cast<ResidenceId>(entry.residence), entry.key, *use);
        continue;
      }
      --entries_;
      if (use == nullptr) continue;
      use->leaving = 1;
      use->way = source.way;
      ++leaving_;
      return entry;
    }
  }
  return std::nullopt;
}

bool Replacement::may_look() {
  if (std::exchange(looked_at_, timers_.now()) != timers_.now()) looked_ = 0;
  return ++looked_ <= kMaxLookedAt;
}

size_t Replacement::take_run(Entry victim, PageClasses::Way way, size_t most, Victims& victims) {
  Residence& residence = *residences_[victim.residence];
  std::vector<uint64_t>& keys = victims[static_cast<ResidenceId>(victim.residence)];
  keys.push_back(uint64_t{victim.key});
  most = std::min(most, residence.longest_run());
  if (way != PageClasses::lent) {
    const Residence::Cost cost = residence.cost_of(victim.key);
    pushed_ += ((cost == Residence::Cost::push ? 1 : 0) - pushed_) / kPushesRecalled;
    written_ += ((cost == Residence::Cost::write ? 1 : 0) - written_) / kPushesRecalled;
  }
  size_t taken = 1;
  for (const uint64_t step : {uint64_t{1}, ~uint64_t{0}}) {
    for (uint64_t key = victim.key + step; taken < most && take_as(way, residence, key);
         key += step, ++taken) {
      keys.push_back(key);
    }
  }
  return taken;
}

// Lenders with no room for a copy of every resident page still have those that came last.
size_t Replacement::take_lent(size_t most, Victims& victims) {
  size_t taken = 0;
  for (PageQueue& queue : queues_) {
    while (taken < most && queue.size() > 0 && may_look()) {
      const Entry entry = queue.pop_newest();
      const bool is_live = use_of(entry) != nullptr;
      if (is_live && !take_as(PageClasses::lent, *residences_[entry.residence], entry.key)) {
        queue.push(entry);
        break;
      }
      --entries_;
      if (is_live) taken += take_run(entry, PageClasses::lent, most - taken, victims);
    }
  }
  return taken;
}

// A page that has just been seen in use is about to be used again.
std::optional<PageUse> Replacement::as_victim(PageClasses::Way way, const PageUse* use) const {
  if (use == nullptr || use->resident == 0 || use->leaving == 1 || is_about_to_be_used(*use))
    return std::nullopt;
  PageUse going = *use;
  if (going.touched == 1) {
    if (since(going.stamp, timers_.now()) <= classes_.time_for(1.0 / kNewcomersPart))
      return std::nullopt;
    PageClasses::promote(going);
  }
  if (!classes_.may_go(going, way)) return std::nullopt;
  going.leaving = 1;
  going.way = way;
  return going;
}

bool Replacement::take_as(PageClasses::Way way, Residence& residence, uint64_t key) {
  PageUse* use = residence.use_of(key);
  const std::optional<PageUse> going = as_victim(way, use);
  if (!going) return false;
  if (way == PageClasses::lent && residence.cost_of(key) != Residence::Cost::nothing) return false;
  *use = *going;
  ++leaving_;
  return true;
}

}  // namespace pagelend
