#include "heap/limits/allocation.h"

#include "heap/limits/quota.h"

namespace pagelend::pager {
namespace {

/// At one time. It asks again while it is past the cap.
constexpr size_t kMaxLeaving = 4096;
constexpr size_t kEnoughToRun = 128;
/// Evictions, forks and take-overs that are merely slow must not take the jobs over the cap.
constexpr Duration kLongestBlock = 5s;

}  // namespace

Allocation::Allocation(Timers& timers, size_t cap_pages, bool entitles)
    : timers_(timers),
      cap_(cap_pages),
      entitles_(entitles),
      balance_(timers, [this] { balance(); }) {}

void Allocation::set_entitles(bool entitles) {
  if (!std::exchange(entitles_, entitles)) return;
  for (Quota* member : members_) member->tenant_.allocated = 0;
}

// What a small member leaves unused is the larger ones' share.
void Allocation::set_cap(size_t pages) {
  cap_ = pages;
  if (crowded_ || held_ + headroom() > cap_) balance_.soon();
  if (!entitles_) return;
  sort_members();
  size_t left = cap_;
  for (size_t i = 0; i < members_.size(); ++i) {
    const size_t share = left / (members_.size() - i);
    members_[i]->tenant_.allocated = share;
    left -= std::min(share, members_[i]->held_);
  }
}

void Allocation::discount_unpaged(size_t imaginary, size_t least) {
  const auto beyond = [this](size_t pages) { return unpaged_ - std::min(unpaged_, pages); };
  set_discount(
      std::max(std::min(imaginary, beyond(cap_ / 8 * 3)), beyond(cap_ - std::min(cap_, least))));
}

void Allocation::set_discount(size_t pages) {
  const size_t before = std::exchange(discount_, pages);
  if (pages < before) grew(before - pages);
  if (pages > before) shrank(pages - before);
}

// A charge that goes may have been an imaginary one, and then frees nothing.
void Allocation::change_unpaged(size_t pages, size_t next) {
  unpaged_ += next - pages;
  if (next < pages) set_discount(discount_ - std::min(discount_, pages - next));
}

size_t Allocation::occupied() const {
  size_t pages = held_ + discount_;
  for (const Quota* member : members_) pages -= member->unused_reserved();
  return pages;
}

size_t Allocation::evictable() const {
  size_t pages = 0;
  for (const Quota* member : members_) {
    const Tenant& tenant = member->tenant_;
    pages += tenant.staying() + tenant.leaving() + member->parked_size;
    if (tenant.reserved > 0)
      pages += tenant.reserved - std::min(tenant.reserved, member->unused_reserved());
  }
  return pages;
}

bool Allocation::has_member(const Quota& quota) const {
  return std::ranges::count(members_, &quota) > 0;
}

// Other members may hold it all in ways that cannot be evicted, and each must still get on.
size_t Allocation::floor() const { return members_.size() > 1 ? kEnoughToRun : 0; }

size_t Allocation::least_for(const Quota& member) const {
  return std::max(member.own_floor(), is_blocked_ ? kEnoughToRun : 0);
}

// A cap can fall below what is locked, or held in some other way that was allowed when it began.
void Allocation::look_for_block() {
  const auto has_waited_long = [this](const Quota* member) {
    return !member->waiters_.empty() &&
           timers_.now() - member->waiters_.front().since >= kLongestBlock;
  };
  size_t fixed = held_;
  for (const Quota* member : members_) fixed -= std::min(fixed, member->evictable());
  is_blocked_ = std::ranges::any_of(members_, has_waited_long) ||
                (is_blocked_ && fixed + kEnoughToRun > cap_);
}

bool Allocation::admits(const Quota& member, size_t pages) const {
  return held_ + pages <= cap_ || member.held_ + pages <= floor() ||
         member.evictable() + pages <= least_for(member);
}

void Allocation::grew(size_t pages) {
  held_ += pages;
  if (held_ + headroom() > cap_) balance_.soon();
}

void Allocation::shrank(size_t pages) {
  held_ -= pages;
  if (crowded_) balance_.soon();
}

void Allocation::await() {
  if (!std::exchange(crowded_, true)) balance_.soon();
}

size_t Allocation::batch() const {
  return std::max<size_t>(Tuning{cap_}.eviction_batch(pace_), kRunPages);
}

void Allocation::sort_members() { std::ranges::sort(members_, {}, &Quota::held_); }

void Allocation::balance() {
  pace_ = 0;
  for (const Quota* member : members_) pace_ += member->tenant_.pace();
  look_for_block();
  sort_members();
  crowded_ = true;
  crowded_ = std::ranges::any_of(members_, [this](Quota* member) {
    member->serve_waiters();
    return !member->waiters_.empty() && !admits(*member, member->waiters_.front().pages);
  });
  if (held_ + headroom() <= cap_ && !crowded_) return;
  trim(std::clamp(held_ + headroom(), cap_ + 1, cap_ + kMaxLeaving) - cap_);
  if (crowded_ || held_ > cap_) balance_.no_later_than(timers_.now() + (crowded_ ? 1ms : 10ms));
}

void Allocation::trim(size_t pages) {
  for (const Quota* member : members_) pages -= std::min(pages, member->tenant_.leaving());
  for (auto member = members_.rbegin(); member != members_.rend() && pages > 0; ++member) {
    Tenant& tenant = (*member)->tenant_;
    const size_t kept = least_for(**member) / 4 * 3;
    size_t spare = (*member)->held_ - std::min((*member)->held_, floor() - floor() / 4);
    if (kept > 0) spare = std::min(spare, tenant.staying() - std::min(tenant.staying(), kept));
    pages -= std::min(pages, tenant.evict(std::min(std::max(pages, batch()), spare)));
    if (tenant.staying() > kept || tenant.reserved > 0) break;
  }
}

}  // namespace pagelend::pager
