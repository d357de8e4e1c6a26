#include "core/memory/resident_set.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr size_t kMaxStagedPages = 8192;
constexpr size_t kMaxLeaving = 16384;
/// In one turn of the loop. A process that stops or exits can leave millions of stale entries.
constexpr size_t kMaxLookedAt = 16384;
/// Far longer than a write takes to free its pages.
constexpr Duration kLongestBlock = 100ms;
/// A few round trips.
constexpr Duration kSettling = 1ms;
/// Newcomers have this part of the resident pages, which is more than a stream reads ahead.
constexpr size_t kNewcomersPart = 20;
/// Lent pages go first while more than this share of other victims are clean and must be pushed.
constexpr double kOftenPushed = 0.3;
constexpr double kPushesRecalled = 32;
/// This part of each batch is chosen as usual even then, or nothing would tell which is better.
constexpr size_t kUsualPart = 16;

uint8_t check_of(const PageUse& use) { return static_cast<uint8_t>(mix(use.mark)); }

}  // namespace

ResidentSet::ResidentSet(Context& context, Memory& memory)
    : context_(context),
      memory_(memory),
      classes_(memory.limit()),
      batch_(std::clamp<size_t>(memory.limit() / 256, 1, 64)),
      headroom_(2 * batch_),
      evict_(context.timers, [this] { evict_ahead(); }),
      unblock_(context.timers, [this] { unblock(); }) {
  memory_.demand_grew = [this] {
    if (shortfall() > 0) evict_.no_later_than(pressed() ? context_.now() : evicted_at_ + kSettling);
    if (memory_.awaited() == 0) {
      unblock_.cancel();
    } else {
      unblock_.no_later_than(context_.now() + kLongestBlock);
    }
  };
}

ResidentSet::ResidenceId ResidentSet::attach(Residence& residence) {
  auto place = std::find(residences_.begin(), residences_.end(), nullptr);
  if (place == residences_.end()) place = residences_.insert(place, nullptr);
  *place = &residence;
  PL_CHECK(residences_.size() <= std::numeric_limits<ResidenceId>::max());
  return static_cast<ResidenceId>(place - residences_.begin());
}

void ResidentSet::detach(ResidenceId residence) { residences_[residence] = nullptr; }

void ResidentSet::add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival) {
  PL_CHECK(use.resident == 0);
  unblock_.cancel();
  if (use.stamp != 0 && arrival == Arrival::demanded) count_reuse(use);
  if (use.evicted == 1) classes_.returned(use);
  use.resident = 1;
  stamp(use);
  ++size_;
  ++arrivals_;
  enqueue(residence, key, use);
  memory_.demand_grew();
}

void ResidentSet::touch(PageUse& use) {
  count_reuse(use);
  ages_.remove(use.stamp, context_.now());
  stamp(use);
  use.touched = 1;
}

void ResidentSet::remove(PageUse& use) {
  PL_CHECK(use.resident == 1);
  leaving_ -= use.leaving;
  --size_;
  ages_.remove(use.stamp, context_.now());
  if (use.leaving == 1) classes_.evicted(use, context_.now());
  use.resident = use.leaving = use.touched = 0;
  memory_.demand_grew();
}

void ResidentSet::keep(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.leaving == 1);
  use.leaving = 0;
  --leaving_;
  enqueue(residence, key, use);
  evict_.no_later_than(context_.now() + 1ms);
}

// A page may have been in use all the while that it was resident. How long it will go unused is
// as good a measure, and is known, except of pages that a node with room gives up as idle.
Age ResidentSet::age(const PageUse& use) const {
  const bool idle = use.heat == 0 && memory_.room() > memory_.limit() / 8;
  return age_of(idle ? since(use.stamp, context_.now()) : classes_.usual_absence(use));
}

void ResidentSet::count_reuse(const PageUse& use) {
  ++reuse_.pages.at(age_of(since(use.stamp, context_.now())));
}

void ResidentSet::shed(size_t pages) {
  to_shed_ = pages;
  evict_.soon();
}

size_t ResidentSet::evict_among(std::span<const ResidenceId> residences, size_t pages) {
  constexpr size_t kMaxPassedOverForEach = 16;
  Victims victims;
  size_t found = 0;
  for (size_t left = pages * kMaxPassedOverForEach; left > 0 && found < pages; --left) {
    const std::optional<Entry> victim = next_victim(false);
    if (!victim) break;
    const auto residence = static_cast<ResidenceId>(victim->residence);
    if (std::ranges::find(residences, residence) != residences.end()) {
      found += take_run(*victim, PageClasses::neighbour, pages - found, victims);
      continue;
    }
    PageUse& use = *residences_[residence]->use_of(victim->key);
    use.leaving = 0;
    --leaving_;
    enqueue(residence, victim->key, use);
  }
  for (const auto& [residence, keys] : victims) residences_[residence]->evict(keys);
  return found;
}

void ResidentSet::add_headroom(ptrdiff_t pages) {
  headroom_ += static_cast<size_t>(pages);
  memory_.demand_grew();
}

void ResidentSet::add_fixed(ptrdiff_t pages) {
  fixed_ += static_cast<size_t>(pages);
  memory_.demand_grew();
}

void ResidentSet::stamp(PageUse& use) {
  use.stamp = stamp_of(context_.now()) & kStampMask;
  ages_.add(use.stamp, context_.now());
}

void ResidentSet::enqueue(ResidenceId residence, uint64_t key, PageUse& use) {
  use.mark = ++last_ticket_ & PageUse::kMarkMask;
  newcomers_.push({key, residence, check_of(use)});
  ++entries_;
  for (int moved = 0; moved < 2 && newcomers_.size() > size_ / kNewcomersPart + 1; ++moved) {
    const Entry entry = newcomers_.pop_oldest();
    if (const PageUse* settled = use_of(entry)) {
      queues_.at(PageClasses::class_of(*settled)).push(entry);
    } else {
      --entries_;
    }
  }
  if (entries_ > size_ + size_ / 4 + batch_) sweep();
}

PageUse* ResidentSet::use_of(Entry entry) const {
  Residence* residence = residences_[entry.residence];
  PageUse* use = residence != nullptr ? residence->use_of(entry.key) : nullptr;
  const bool queued = use != nullptr && use->resident == 1 && use->leaving == 0;
  return queued && check_of(*use) == entry.check ? use : nullptr;
}

// At least one entry in five is stale, so eight steps clear more than a new page adds.
void ResidentSet::sweep() {
  constexpr int kSteps = 8;
  for (PageQueue& queue : queues_) {
    entries_ -= queue.size();
    for (int step = 0; step < kSteps; ++step) {
      queue.sweep([this](Entry entry) { return use_of(entry) != nullptr; });
    }
    entries_ += queue.size();
  }
}

std::optional<ResidentSet::Entry> ResidentSet::next_victim(bool oldest) {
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
      if (use != nullptr && use->touched == 1) {
        use->touched = 0;
        PageClasses::promote(*use);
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

bool ResidentSet::may_look() {
  if (std::exchange(looked_at_, context_.now()) != context_.now()) looked_ = 0;
  if (++looked_ <= kMaxLookedAt) return true;
  evict_.no_later_than(context_.now() + 1ns);
  return false;
}

size_t ResidentSet::take_run(Entry victim, PageClasses::Way way, size_t most, Victims& victims) {
  Residence& residence = *residences_[victim.residence];
  std::vector<uint64_t>& keys = victims[static_cast<ResidenceId>(victim.residence)];
  keys.push_back(uint64_t{victim.key});
  most = std::min(most, residence.longest_run());
  if (way != PageClasses::lent) {
    const bool pushed = residence.cost_of(victim.key) == Residence::Cost::push;
    pushed_ += ((pushed ? 1 : 0) - pushed_) / kPushesRecalled;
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
size_t ResidentSet::take_lent(size_t most, Victims& victims) {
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

// A page that has just come, or has just been seen in use, is about to be used.
bool ResidentSet::take_as(PageClasses::Way way, Residence& residence, uint64_t key) {
  PageUse* use = residence.use_of(key);
  if (use == nullptr || use->resident == 0 || use->leaving == 1) return false;
  if (((last_ticket_ - use->mark) & PageUse::kMarkMask) <= size_ / kNewcomersPart) return false;
  PageUse going = *use;
  if (going.touched == 1) {
    if (since(going.stamp, context_.now()) <= classes_.time_for(1.0 / kNewcomersPart)) return false;
    PageClasses::promote(going);
  }
  if (!classes_.may_go(going, way)) return false;
  if (way == PageClasses::lent && residence.cost_of(key) != Residence::Cost::nothing) return false;
  going.leaving = 1;
  going.way = way;
  *use = going;
  ++leaving_;
  return true;
}

// A dirty victim frees nothing until it is written, so evicting goes on until a sixteenth of memory
// is in transit. That is what fills write batches when they are needed, and only then.
size_t ResidentSet::shortfall() const {
  const size_t room = memory_.usable() + leaving_;
  const size_t wanted = memory_.own() + memory_.awaited() + headroom_;
  const size_t kept = size_ + fixed_ + headroom_ + std::min<size_t>(memory_.awaited(), kRunPages) +
                      std::min(memory_.limit() / 16, kMaxStagedPages);
  if (wanted <= room || kept <= room) return 0;
  return std::min(wanted, kept) - room;
}

// Otherwise the last victims are given time to reach their lender, or each batch would call for
// another until the most pages are in transit, and that much memory would then lie unused.
bool ResidentSet::pressed() const {
  return 2 * arrivals_ >= batch_ || memory_.awaited() > 0 || 2 * memory_.room() < batch_;
}

// Charges have waited and no page has arrived, so what looked like pages in transit is staying.
void ResidentSet::unblock() {
  if (memory_.awaited() == 0) return;
  shed(memory_.awaited());
  if (size_ == 0) memory_.admit_first_waiter();
  unblock_.start_in(kLongestBlock);
}

void ResidentSet::evict_ahead() {
  const size_t missing = std::min(shortfall(), kMaxLeaving - std::min(leaving_, kMaxLeaving));
  const size_t shed = std::exchange(to_shed_, 0);
  size_t wanted = (missing == 0 ? 0 : std::max(missing, batch_)) + shed;
  if (wanted == 0) return;
  evicted_at_ = context_.now();
  arrivals_ = 0;
  Victims victims;
  if (pushed_ > kOftenPushed) {
    wanted -= take_lent((wanted - shed) * (kUsualPart - 1) / kUsualPart, victims);
  }
  while (wanted > 0) {
    const std::optional<Entry> victim = next_victim(wanted <= shed);
    if (!victim) break;
    wanted -= take_run(*victim, PageClasses::neighbour, wanted > shed ? wanted - shed : 1, victims);
  }
  if (entries_ > 0) to_shed_ = std::min(wanted, shed);
  for (const auto& [residence, keys] : victims) residences_[residence]->evict(keys);
}

}  // namespace pagelend
