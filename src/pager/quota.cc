#include "pager/quota.h"

#include "core/base/check.h"

namespace pagelend::pager {

Charge::~Charge() {
  if (pages_ > 0) quota_->release(pages_);
}

Charge Charge::split_off_one() {
  spend_one();
  return {*quota_, 1};
}

void Charge::spend_one() {
  PL_CHECK(pages_ > 0);
  --pages_;
}

Quota::Quota(Timers& timers, Memory& memory, size_t cap_pages, std::function<void(size_t)> trim)
    : timers_(timers),
      memory_(memory),
      cap_(cap_pages),
      trim_(std::move(trim)),
      balance_(timers, [this] { balance(); }) {}

Charge Quota::try_charge(size_t pages) {
  if (!waiters_.empty() || held_ + pages > cap_ || !memory_.try_charge(pages)) return {};
  unbidden_ = 0;
  count(pages);
  return {*this, pages};
}

void Quota::charge(size_t pages, Charged charged) {
  if (waiters_.empty() && held_ + pages <= cap_) {
    ask_node(pages, std::move(charged));
    return;
  }
  waiters_.push_back({pages, std::move(charged)});
  balance_.soon();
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
  memory_.release(pages);
  if (!waiters_.empty()) balance_.soon();
}

void Quota::count(size_t pages) {
  held_ += pages;
  const size_t has = held_ - asked_;
  const size_t excess = std::min(unbidden_, has - std::min(has, limit()));
  peak_ = std::max(peak_, has - excess);
  peak_excess_ = std::max(peak_excess_, excess);
  if (held_ + kHeadroom > cap_) balance_.soon();
}

void Quota::ask_node(size_t pages, Charged charged) {
  asked_ += pages;
  count(pages);
  auto granted = [this, pages, charged = std::move(charged)] {
    asked_ -= pages;
    count(0);
    if (held_ <= limit()) unbidden_ = 0;
    charged({*this, pages});
  };
  memory_.charge(pages, lifetime_.guard(std::move(granted),
                                        [&memory = memory_, pages] { memory.release(pages); }));
}

void Quota::balance() {
  while (!waiters_.empty() && held_ + waiters_.front().pages <= cap_) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    ask_node(waiter.pages, std::move(waiter.charged));
  }
  if (held_ + kHeadroom <= cap_) return;
  trim_(held_ + kHeadroom - cap_);
  if (waiters_.empty() && held_ <= cap_) return;
  balance_.no_later_than(timers_.now() + (waiters_.empty() ? 10ms : 1ms));
}

}  // namespace pagelend::pager
