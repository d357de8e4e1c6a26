#include "heap/limits/quota.h"

#include "core/base/check.h"
#include "heap/unpaged/reservation.h"

namespace pagelend::pager {
namespace {

size_t less(size_t pages, size_t taken) { return pages - std::min(pages, taken); }

size_t lowest(const Quota::Caps& caps, size_t limit) {
  for (const auto& cap : caps) limit = std::min(limit, cap->cap());
  return limit;
}

}  // namespace

Charge::~Charge() {
  if (pages_ > 0) quota_->release(pages_);
}

Charge Charge::split_off(size_t pages) {
  PL_CHECK(pages_ >= pages);
  pages_ -= pages;
  return {*quota_, pages};
}

void Charge::spend_one() {
  PL_CHECK(pages_ > 0);
  --pages_;
}

Quota::Quota(Memory& memory, ResidentSet& resident, Caps caps)
    : memory_(memory),
      resident_(resident),
      caps_(std::move(caps)),
      limit_(lowest(caps_, memory.limit())),
      tenant_(resident, limit_) {
  for (const auto& cap : caps_) cap->members_.push_back(this);
  tenant_.asked_to_give = [this] { return revoke_a_reservation(); };
}

bool Quota::is_squeezed() const {
  return std::ranges::any_of(caps_, [this](const auto& cap) {
    return cap->has_large_others && cap->cap() < memory_.limit();
  });
}

Quota::~Quota() {
  for (const auto& cap : caps_) {
    std::erase(cap->members_, this);
    cap->shrank(held_);
  }
}

size_t Quota::room() const {
  size_t room = memory_.awaited() == 0 && waiters_.empty() ? memory_.room() : 0;
  for (const auto& cap : caps_)
    room = std::min(room, cap->cap() - std::min(cap->held(), cap->cap()));
  return room;
}

void Quota::reserve(size_t pages) {
  tenant_.reserved += pages;
  force_charge(pages);
  resident_.add_fixed(static_cast<ptrdiff_t>(pages));
}

void Quota::unreserve(size_t pages) {
  tenant_.reserved -= pages;
  release(pages);
  resident_.add_fixed(-static_cast<ptrdiff_t>(pages));
}

void Quota::make_firm(size_t pages) {
  tenant_.reserved -= pages;
  firm_ += pages;
  resident_.firm += pages;
}

void Quota::change_firm(size_t pages, size_t next) {
  firm_ += next - pages;
  resident_.firm += next - pages;
  if (next > pages) charge_unbidden(next - pages);
  if (next < pages) release(pages - next);
  resident_.add_fixed(static_cast<ptrdiff_t>(next - pages));
}

size_t Quota::room_for_firm_on_node(size_t mine) const {
  const size_t limit = memory_.limit();
  const size_t most = std::min(limit * 7 / 8, less(limit * 15 / 16, resident_.tables));
  return less(most, resident_.firm - mine);
}

size_t Quota::room_for_firm(size_t mine) const {
  size_t room = room_for_firm_on_node(mine);
  for (const auto& cap : caps_) {
    size_t firm = 0;
    for (const Quota* member : cap->members_) firm += member->firm_;
    room = std::min(room, less(std::min(cap->cap(), memory_.limit()) * 7 / 8, firm - mine));
  }
  return room;
}

void Quota::change_files(Files before, Files next) {
  files_.mapped += next.mapped - before.mapped;
  files_.owed += next.owed - before.owed;
  resident_.files += next.owed - before.owed;
}

// The job may come to pay for all that it maps.
bool Quota::can_charge_files() const {
  const auto is_within = [](size_t pages, size_t limit) { return pages <= limit - limit / 4; };
  return is_within(resident_.files, memory_.limit()) &&
         std::ranges::all_of(caps_, [&](const auto& cap) {
           size_t owed = 0;
           for (const Quota* member : cap->members_) owed += member->files_.owed;
           return is_within(std::max(owed, files_.mapped), cap->cap());
         });
}

// A small one is not worth a look at /proc, and counts as used.
size_t Quota::unused_reserved() const {
  constexpr size_t kSmallPages = 512;
  size_t unused = 0;
  for (const Reservation* each : reservations_) {
    if (each->pages() < kSmallPages) continue;
    const auto& count = each->hooks_.anonymous_pages;
    unused += each->pages() - std::min(each->pages(), count ? count() : 0);
  }
  return unused;
}

// One goes at a time, since it may free enough. A small one beside much that is paged would free
// little, and so a job's shell and its other helpers stay with the kernel.
bool Quota::revoke_a_reservation() {
  const auto revocable = [](const Reservation* each) {
    return each->is_firm() ? 0 : each->pages();
  };
  const auto is_going = [&](const Reservation* each) {
    return each->revoked_ && revocable(each) > 0;
  };
  if (std::ranges::any_of(reservations_, is_going)) return false;
  Reservation& largest = **std::ranges::max_element(reservations_, {}, revocable);
  if (largest.pages() < held_ / 16 && tenant_.reserved <= tenant_.staying()) return false;
  largest.revoke();
  return true;
}

bool Quota::fits(size_t pages) const {
  return std::ranges::all_of(caps_, [&](const auto& cap) { return cap->admits(*this, pages); });
}

bool Quota::is_next(size_t pages) const {
  return waiters_.empty() && std::ranges::none_of(caps_, &Allocation::crowded_) && fits(pages);
}

Charge Quota::try_charge(size_t pages) {
  if (!is_next(pages) || !memory_.try_charge(pages)) return {};
  unbidden_ = 0;
  count(pages);
  return {*this, pages};
}

Charge Quota::try_take_over(Charge& other) {
  if (!is_next(1)) return {};
  const Charge given_back = other.split_off_one();
  force_charge(1);
  return {*this, 1};
}

void Quota::charge(size_t pages, Charged charged, bool urgent) {
  if (is_next(pages)) {
    ask_node(pages, std::move(charged), urgent);
    return;
  }
  waiters_.insert(urgent ? std::ranges::find(waiters_, false, &Waiter::urgent) : waiters_.end(),
                  {pages, std::move(charged), urgent, caps_.front()->timers_.now()});
  call_for_room();
}

void Quota::force_charge(size_t pages) {
  memory_.force_charge(pages);
  count(pages);
}

void Quota::charge_unbidden(size_t pages) {
  memory_.charge_unbidden(pages);
  unbidden_ += pages;
  count(pages);
}

void Quota::release(size_t pages) {
  held_ -= pages;
  tenant_.charged = held_ - asked_;
  memory_.release(pages);
  for (const auto& cap : caps_) cap->shrank(pages);
}

void Quota::change_unpaged(size_t pages, size_t next) {
  for (const auto& cap : caps_) cap->change_unpaged(pages, next);
  if (next > pages) charge_unbidden(next - pages);
  if (next < pages) release(pages - next);
}

void Quota::count(size_t pages) {
  held_ += pages;
  const size_t has = held_ - asked_;
  if (frozen_ > 0 || std::ranges::any_of(caps_, &Allocation::is_blocked_)) unbidden_ = has;
  highest_limit_ = std::max(highest_limit_, lowest(caps_, memory_.limit()));
  const size_t excess = std::min(unbidden_, has - std::min(has, highest_limit_));
  peak_ = std::max(peak_, has - excess);
  peak_excess_ = std::max(peak_excess_, excess);
  tenant_.charged = has;
  for (const auto& cap : caps_) cap->grew(pages);
}

void Quota::ask_node(size_t pages, Charged charged, bool urgent) {
  asked_ += pages;
  count(pages);
  auto granted = [this, pages, charged = std::move(charged)] {
    asked_ -= pages;
    count(0);
    if (held_ <= highest_limit_) unbidden_ = 0;
    charged({*this, pages});
  };
  auto guarded =
      lifetime_.guard(std::move(granted), [&memory = memory_, pages] { memory.release(pages); });
  if (urgent || (memory_.awaited() > 0 && tenant_.is_well_within_share())) {
    return memory_.charge_ahead(pages, std::move(guarded));
  }
  memory_.charge(pages, std::move(guarded));
}

void Quota::serve_waiters() {
  while (!waiters_.empty() && fits(waiters_.front().pages)) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    ask_node(waiter.pages, std::move(waiter.charged), waiter.urgent);
  }
  call_for_room();
}

void Quota::call_for_room() {
  if (waiters_.empty()) return;
  for (const auto& cap : caps_) {
    if (cap->crowded_ || !cap->admits(*this, waiters_.front().pages)) cap->await();
  }
}

}  // namespace pagelend::pager
