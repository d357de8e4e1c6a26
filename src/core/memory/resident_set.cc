#include "core/memory/resident_set.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr size_t kMaxLeaving = 16384;
/// Far longer than a write takes to free its pages.
constexpr Duration kLongestBlock = 100ms;
/// Outsiders that are to give way have usually begun to by then.
constexpr Duration kOutsidersTime = 1s;
/// A few round trips.
constexpr Duration kSettling = 1ms;
/// By then a tenant that was asked for its reserved memory usually has pages to evict.
constexpr Duration kTakeoverTime = 50ms;
/// Volumes see every use of their pages, so after this long without one they have no share.
constexpr Duration kIdleAfter = 2s;

}  // namespace

ResidentSet::ResidentSet(Context& context, Memory& memory)
    : Watcher(memory),
      context_(context),
      memory_(memory),
      batch_(memory.tuning().eviction_batch(0)),
      evict_(context.timers, [this] { evict_ahead(); }),
      unblock_(context.timers, [this] { unblock(); }) {}

void ResidentSet::demand_grew() {
  if (shortfall() > 0) evict_.no_later_than(pressed() ? context_.now() : evicted_at_ + kSettling);
  if (memory_.awaited() == 0) {
    unblock_.cancel();
  } else {
    unblock_.no_later_than(context_.now() + longest_block());
  }
}

ResidenceId Tenant::attach(Residence& residence) {
  std::vector<Residence*>& all = set_.residences_;
  auto place = std::find(all.begin(), all.end(), nullptr);
  if (place == all.end()) place = all.insert(place, nullptr);
  *place = &residence;
  PL_CHECK(all.size() <= std::numeric_limits<ResidenceId>::max());
  const auto id = static_cast<ResidenceId>(place - all.begin());
  policy_.set_residence(id, &residence);
  return id;
}

void Tenant::detach(ResidenceId residence) {
  set_.residences_[residence] = nullptr;
  policy_.set_residence(residence, nullptr);
}

Tenant::Tenant(ResidentSet& set, size_t cap_pages)
    : set_(set), policy_(set.context_.timers, std::min(cap_pages, set.memory_.limit())) {
  set_.tenants_.push_back(this);
}

Tenant::~Tenant() { std::erase(set_.tenants_, this); }

void Tenant::add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival) {
  set_.unblock_.cancel();
  if (use.stamp != 0 && arrival == Arrival::demanded) count_reuse(use);
  if (arrival == Arrival::demanded) sleep.count_fault();
  stamp(use);
  policy_.add(residence, key, use, arrival);
  ++set_.size_;
  ++set_.arrivals_;
  set_.memory_.tell_watchers();
}

void Tenant::touch(PageUse& use) {
  stamp_again(use);
  use.touched = 1;
}

void Tenant::foresee(PageUse& use) {
  if (use.resident == 1) stamp_again(use);
  policy_.foresee(use);
}

void Tenant::stamp_again(PageUse& use) {
  count_reuse(use);
  if (shows_every_use()) set_.ages_.remove(use.stamp, set_.context_.now());
  stamp(use);
}

void Tenant::remove(ResidenceId residence, uint64_t key, PageUse& use) {
  set_.leaving_ -= use.leaving;
  --set_.size_;
  if (use.leaving == 1) sleep.count_eviction();
  if (shows_every_use()) set_.ages_.remove(use.stamp, set_.context_.now());
  policy_.remove(residence, key, use);
  set_.memory_.tell_watchers();
}

void Tenant::keep(ResidenceId residence, uint64_t key, PageUse& use) {
  policy_.keep(residence, key, use);
  --set_.leaving_;
  set_.evict_.no_later_than(set_.context_.now() + 1ms);
}

size_t Tenant::evict(size_t pages) {
  if (reserved > 0) asked_to_give();
  Replacement::Victims victims;
  const size_t taken = policy_.take(pages, victims, set_.disk_lags());
  set_.leaving_ += taken;
  set_.evict(victims);
  return taken;
}

bool Tenant::is_well_within_share() const {
  return load() < set_.share_of(*this, set_.equal_share()) / 8 * 7;
}

void Tenant::stamp(PageUse& use) {
  active_at_ = set_.context_.now();
  use.stamp = stamp_of(active_at_) & kStampMask;
  if (shows_every_use()) set_.ages_.add(use.stamp, active_at_);
}

// A page may have been in use all the while that it was resident. How long it will go unused is
// as good a measure, and is known, except of pages that a node with room gives up as idle.
Age Tenant::age(const PageUse& use) const {
  if (sleep.asleep()) return kAgeAsleep;
  const bool idle =
      !PageClasses::has_come_back(use) && set_.memory_.room() > set_.memory_.limit() / 8;
  return age_of(idle ? since(use.stamp, set_.context_.now())
                     : policy_.classes().usual_absence(use));
}

bool Tenant::shows_every_use() const { return this == &set_.common_; }

void Tenant::count_reuse(const PageUse& use) {
  if (shows_every_use()) ++set_.reuse_.pages.at(age_of(since(use.stamp, set_.context_.now())));
}

void ResidentSet::review_sleep(Duration epoch) {
  const size_t equal = equal_share();
  std::set<const void*> in_use;
  for (Tenant* tenant : tenants_) {
    const bool has_outgrown = tenant->touched && tenant->touched() > share_of(*tenant, equal);
    tenant->sleep.review(context_.now(), epoch, has_outgrown, tenant->staying());
    if (!tenant->sleep.is_quiet()) in_use.insert(tenant->shared.begin(), tenant->shared.end());
  }
  for (Tenant* tenant : tenants_) {
    if (std::ranges::any_of(tenant->shared,
                            [&](const void* each) { return in_use.contains(each); }))
      tenant->sleep.wake(tenant->staying());
  }
}

size_t ResidentSet::dormant() const {
  size_t pages = 0;
  for (const Tenant* tenant : tenants_) pages += tenant->dormant();
  return pages;
}

void ResidentSet::shed(size_t pages) {
  to_shed_ = pages;
  evict_.soon();
}

void ResidentSet::add_fixed(ptrdiff_t pages) {
  fixed_ += static_cast<size_t>(pages);
  if (pages >= 0) memory_.tell_watchers();
}

size_t ResidentSet::claimed_beside(size_t pages) const {
  const size_t equal = equal_share();
  const size_t growth = memory_.usable() / 32;
  size_t claimed = 0;
  size_t counted = pages;
  for (const Tenant* tenant : tenants_) {
    if (tenant->load() > 0) claimed += std::min(tenant->load() + growth, share_of(*tenant, equal));
    counted += tenant->reserved;
  }
  if (claimed == 0) return 0;
  const size_t buffers = fixed_ - std::min(fixed_, counted) + memory_.awaited();
  return claimed + buffers + memory_.limit() - memory_.usable() + headroom() +
         memory_.tuning().in_transit;
}

bool ResidentSet::outsiders_must_give() const {
  if (outsiders_ == 0) return false;
  const size_t equal = equal_share();
  return std::ranges::all_of(tenants_, [&](const Tenant* tenant) {
    return tenant->load() <= share_of(*tenant, equal) / 8 * 7;
  });
}

Duration ResidentSet::longest_block() const {
  return outsiders_must_give() ? kOutsidersTime : kLongestBlock;
}

// A dirty victim frees nothing until it is written, so evicting goes on until a sixteenth of memory
// is in transit. That is what fills write batches when they are needed, and only then.
size_t ResidentSet::shortfall() const {
  const size_t room = memory_.usable() + leaving_;
  const size_t wanted = memory_.own() + memory_.awaited() + headroom();
  const size_t kept = size_ + fixed_ + headroom() + std::min<size_t>(memory_.awaited(), kRunPages) +
                      memory_.tuning().in_transit;
  if (wanted <= room || kept <= room) return 0;
  return std::min(wanted, kept) - room;
}

// Victims are in transit for long only if they wait for the disk.
bool ResidentSet::disk_lags() const {
  return memory_.own() > size_ + fixed_ + memory_.tuning().in_transit / 2;
}

// Otherwise the last victims are given time to reach their lender, or each batch would call for
// another until the most pages are in transit, and that much memory would then lie unused.
bool ResidentSet::pressed() const {
  return 2 * arrivals_ >= batch_ || memory_.awaited() > 0 || 2 * memory_.room() < batch_;
}

// Charges have waited and no page has arrived, so what looked like pages in transit is staying.
void ResidentSet::unblock() {
  if (memory_.awaited() == 0) return;
  to_unblock_ = memory_.awaited();
  evict_.soon();
  if (size_ == 0) memory_.admit_first_waiter();
  unblock_.start_in(longest_block());
}

// Those without an allocation divide what the others do not use, but keep a little in any case.
size_t ResidentSet::equal_share() const {
  size_t allocated = 0;
  size_t others = outsiders_;
  for (const Tenant* tenant : tenants_) {
    allocated += std::min(tenant->allocated, tenant->load());
    if (tenant->allocated == 0 && tenant->load() > 0) ++others;
  }
  const size_t left = memory_.usable() - std::min(allocated, memory_.usable());
  return std::max(left, memory_.usable() / 16) / std::max<size_t>(others, 1);
}

size_t ResidentSet::share_of(const Tenant& tenant, size_t equal_share) const {
  if (&tenant == &common_ && context_.now() - tenant.active_at_ > kIdleAfter) return 0;
  return tenant.allocated != 0 ? tenant.allocated : equal_share;
}

Tenant* ResidentSet::next_to_give(bool counts_reserved) const {
  const size_t equal = equal_share();
  const auto claim = [&](const Tenant& tenant) {
    if (tenant.dormant() > 0) return 0.0;
    return static_cast<double>(share_of(tenant, equal)) /
           static_cast<double>(tenant.load() + std::min(tenant.tables, tables));
  };
  Tenant* weakest = nullptr;
  for (Tenant* tenant : tenants_) {
    const bool can_give = tenant->staying() > 0 || (counts_reserved && tenant->reserved > 0);
    if (can_give && (weakest == nullptr || claim(*tenant) < claim(*weakest))) weakest = tenant;
  }
  return weakest;
}

Tenant* ResidentSet::next_to_give_to_guests() {
  Tenant* sleeper = *std::ranges::max_element(tenants_, {}, &Tenant::dormant);
  if (sleeper->dormant() > 0) return sleeper;
  return common_.staying() > 0 ? &common_ : nullptr;
}

// The tenant is chosen anew for each batch, so that none is taken far below its share.
size_t ResidentSet::take(size_t wanted, Need need, Replacement::Victims& victims) {
  while (wanted > 0) {
    Tenant* tenant = need == Need::own ? next_to_give(true) : next_to_give_to_guests();
    if (tenant == nullptr) return 0;
    if (need == Need::own && tenant->reserved > 0 && tenant->asked_to_give()) {
      tenant->awaited_until_ = context_.now() + kTakeoverTime;
    }
    if (tenant->staying() == 0 && context_.now() < tenant->awaited_until_) {
      evict_.no_later_than(tenant->awaited_until_);
      return 0;
    }
    if (tenant->staying() == 0) tenant = next_to_give(false);
    if (tenant == nullptr) return 0;
    Replacement& policy = tenant->policy_;
    const size_t most = std::min(wanted, std::max(policy.staying() / 16, batch_));
    const size_t taken = need == Need::own ? policy.take(most, victims, disk_lags())
                                           : policy.take_oldest(most, victims);
    leaving_ += taken;
    wanted -= taken;
    if (taken == most) continue;
    if (policy.is_interrupted()) evict_.no_later_than(context_.now() + 1ns);
    if (policy.staying() > 0) break;
  }
  return wanted;
}

void ResidentSet::evict(const Replacement::Victims& victims) {
  for (const auto& [residence, keys] : victims) residences_[residence]->evict(keys);
}

void ResidentSet::evict_ahead() {
  double pace = 0;
  for (const Tenant* tenant : tenants_) pace += tenant->pace();
  batch_ = memory_.tuning().eviction_batch(pace);
  const size_t missing = std::min(shortfall(), kMaxLeaving - std::min(leaving_, kMaxLeaving));
  const size_t wanted = missing == 0 || outsiders_must_give() ? 0 : std::max(missing, batch_);
  if (wanted + to_unblock_ + to_shed_ == 0) return;
  evicted_at_ = context_.now();
  arrivals_ = 0;
  Replacement::Victims victims;
  take(wanted + std::exchange(to_unblock_, 0), Need::own, victims);
  to_shed_ = take(to_shed_, Need::guests, victims);
  evict(victims);
}

}  // namespace pagelend
