#include "core/memory/resident_set.h"

#include <algorithm>
#include <map>

namespace pagelend {
namespace {

constexpr size_t kMaxStagedPages = 8192;
/// Far longer than a write takes to free its pages.
constexpr Duration kLongestBlock = 100ms;

}  // namespace

ResidentSet::ResidentSet(Context& context, Memory& memory)
    : context_(context),
      memory_(memory),
      batch_(std::clamp<size_t>(memory.limit() / 256, 1, 64)),
      headroom_(2 * batch_),
      evict_(context.timers, [this] { evict_ahead(); }),
      unblock_(context.timers, [this] { unblock(); }) {
  memory_.demand_grew = [this] {
    if (shortfall() > 0) evict_.soon();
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
  if (use.stamp != 0 && arrival == Arrival::demanded) ++reuse_.pages.at(age(use));
  use.resident = 1;
  stamp(use);
  ++size_;
  enqueue(residence, key, use);
  memory_.demand_grew();
}

void ResidentSet::touch(PageUse& use) {
  ++reuse_.pages.at(age(use));
  ages_.remove(use.stamp, context_.now());
  stamp(use);
  use.credit = 1;
}

void ResidentSet::remove(PageUse& use) {
  PL_CHECK(use.resident == 1);
  leaving_ -= use.leaving;
  --size_;
  ages_.remove(use.stamp, context_.now());
  use.resident = use.leaving = use.credit = 0;
  memory_.demand_grew();
}

void ResidentSet::keep(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.leaving == 1);
  use.leaving = 0;
  --leaving_;
  enqueue(residence, key, use);
  evict_.no_later_than(context_.now() + 1ms);
}

Age ResidentSet::age(const PageUse& use) const { return age_of(since(use.stamp, context_.now())); }

void ResidentSet::shed(size_t pages) {
  to_shed_ = pages;
  evict_.soon();
}

void ResidentSet::add_headroom(ptrdiff_t pages) {
  headroom_ += static_cast<size_t>(pages);
  memory_.demand_grew();
}

void ResidentSet::stamp(PageUse& use) {
  use.stamp = stamp_of(context_.now()) & kStampMask;
  ages_.add(use.stamp, context_.now());
}

// Entries of removed pages stay queued until they reach the front or outnumber the others. A page
// that returns meanwhile gets a second entry, and `queued` lets only one of the two count.
void ResidentSet::enqueue(ResidenceId residence, uint64_t key, PageUse& use) {
  use.queued = 1;
  queue_.push_back({key, residence});
  if (queue_.size() < 2 * size_ + 1024) return;
  std::erase_if(queue_, [this](Entry entry) {
    PageUse* live = use_of(entry);
    if (live != nullptr) live->queued = 0;
    return live == nullptr;
  });
  for (const Entry entry : queue_) residences_[entry.residence]->use_of(entry.key)->queued = 1;
}

PageUse* ResidentSet::use_of(Entry entry) const {
  Residence* residence = residences_[entry.residence];
  PageUse* use = residence != nullptr ? residence->use_of(entry.key) : nullptr;
  return use != nullptr && use->resident == 1 && use->queued == 1 ? use : nullptr;
}

// A dirty victim frees nothing until it is written, so evicting goes on until a sixteenth of memory
// is in transit. That is what fills write batches when they are needed, and only then.
size_t ResidentSet::shortfall() const {
  const size_t room = memory_.usable() + leaving_;
  const size_t wanted = memory_.own() + memory_.awaited() + headroom_;
  const size_t kept = size_ + headroom_ + std::min<size_t>(memory_.awaited(), kRunPages) +
                      std::min(memory_.limit() / 16, kMaxStagedPages);
  if (wanted <= room || kept <= room) return 0;
  return std::min(wanted, kept) - room;
}

// Charges have waited and no page has arrived, so what looked like pages in transit is staying.
void ResidentSet::unblock() {
  if (memory_.awaited() == 0) return;
  shed(memory_.awaited());
  unblock_.start_in(kLongestBlock);
}

void ResidentSet::evict_ahead() {
  const size_t missing = shortfall();
  size_t wanted = (missing == 0 ? 0 : std::max(missing, batch_)) + std::exchange(to_shed_, 0);
  std::map<ResidenceId, std::vector<uint64_t>> victims;
  while (wanted > 0 && !queue_.empty()) {
    const Entry entry = queue_.front();
    queue_.pop_front();
    PageUse* use = use_of(entry);
    if (use == nullptr) continue;
    if (use->credit > 0) {
      --use->credit;
      queue_.push_back(entry);
      continue;
    }
    use->queued = 0;
    use->leaving = 1;
    ++leaving_;
    --wanted;
    victims[static_cast<ResidenceId>(entry.residence)].push_back(uint64_t{entry.key});
  }
  for (const auto& [residence, keys] : victims) residences_[residence]->evict(keys);
}

}  // namespace pagelend
