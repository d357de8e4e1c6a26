#include "heap/paging/orders.h"

#include <utility>

#include "core/base/check.h"

namespace pagelend::pager {

using Return = job::Remapping::Return;

void Orders::post(job::Kind kind, std::vector<Entry> orders, Settle settle, int file) {
  PL_CHECK(!is_full() && (!busy() || kind == kind_) && orders.size() <= job::Control::kMaxOrders);
  const size_t first = next_part() * job::Control::kMaxOrders;
  batches_.push_back({first, first + orders.size()});
  kind_ = kind;
  publish_end();
  std::ranges::copy(orders, &orders_[first]);
  abandoned_.clear();
  settle_ = std::move(settle);
  for (size_t i = first; i < batches_.back().end; ++i) {
    job::Order& shared = control_->orders[i];
    shared.range = orders_[i].range;
    shared.offset = orders_[i].offset;
    shared.task = orders_[i].task;
    shared.of_file = orders_[i].of_file ? 1 : 0;
    shared.events = shared.has_rest = shared.is_sketched = 0;
    shared.state.store(State::posted, std::memory_order_release);
  }
  agent_.start_batch(kind, first, orders.size(), file);
}

void Orders::publish_end() {
  const size_t end = busy() ? std::ranges::max(batches_, {}, &Batch::end).end : 0;
  orders_.resize(end);
  control_->unsettled_evictions = kind_ == job::Kind::evict ? end : 0;
  control_->end_of_batches = end;
}

std::vector<Orders::Entry> Orders::unsettled() {
  for (job::Order& order : control_->batches()) order.leave_posted(State::cancelled);
  std::vector<Entry> entries(
      std::min<size_t>(control_->unsettled_evictions, control_->orders.size()));
  for (size_t i = 0; i < entries.size(); ++i) {
    const job::Order& order = control_->orders[i];
    if (order.state != State::cancelled)
      entries[i] = {order.range, order.offset, order.task, order.of_file != 0};
  }
  return entries;
}

void Orders::resume(std::vector<Entry> evictions, Settle settle) {
  batches_ = {{0, evictions.size()}};
  kind_ = job::Kind::evict;
  orders_ = std::move(evictions);
  settle_ = std::move(settle);
  // Nothing keeps their pages as they are from now on, so a further daemon must not find them.
  for (size_t i = 0; i < orders_.size(); ++i) {
    if (orders_[i].range.empty()) control_->orders[i].state = State::cancelled;
  }
}

// Our bit keeps the agent from beginning another move while we wait for this one.
bool Orders::begin_reading() {
  using job::Control;
  std::atomic<uint8_t>& turn = control_->turn;
  if ((turn.fetch_or(Control::kReading) & Control::kMoving) == 0) return true;
  agent_.await_move();
  // Each thread that leaves the turn can spoil one try.
  size_t tries = job::kMostEvictingThreads;
  for (uint8_t before = turn; (before & Control::kMoving) != 0 && tries-- > 0;) {
    if (turn.compare_exchange_strong(before, (before & ~Control::kReading) | Control::kAwaited))
      return false;
  }
  return (turn & Control::kMoving) == 0;
}

void Orders::end_reading() { control_->turn &= ~job::Control::kReading; }

void Orders::mark(Range range, uint8_t event) {
  const bool empties = event == 0 || event == job::Order::kUnmapped;
  const bool vacates = event == job::Order::kUnmapped || event == job::Order::kMoved;
  for (size_t i = 0; i < orders_.size(); ++i) {
    const Range both = orders_[i].range.within(range);
    if (vacates && !both.empty()) control_->orders[i].leave_posted(State::cancelled);
    if (kind_ != job::Kind::evict) continue;
    for (uintptr_t half = both.start; half < both.end; half += kOsPageBytes) {
      control_->orders[i].events |= event | (empties ? job::Order::emptied_at(half) : 0);
    }
  }
}

// The orders may be an earlier daemon's.
bool Orders::is_giving_back() const {
  return busy() && (control_->turn & job::Control::kMoving) != 0 &&
         std::ranges::any_of(control_->batches(), &job::Order::is_giving_back);
}

bool Orders::may_put_back() const {
  return moves_lose_watch() && (control_->turn & job::Control::kMoving) != 0;
}

bool Orders::is_putting_back() const {
  return may_put_back() && control_->remapping.put_back == Return::under_way;
}

bool Orders::hears_put_back(Range unmapped) {
  job::Remapping& remapping = control_->remapping;
  if (remapping.put_back != Return::reported || unmapped != remapping.returning) return false;
  remapping.put_back = Return::none;
  return true;
}

std::optional<uintptr_t> Orders::target_of_move(Range unmapped) const {
  const Range moving = control_->remapping.moving;
  const uintptr_t to = control_->remapping.moving_to;
  if (unmapped.within(moving) != unmapped || moving.start % kOsPageBytes != 0 ||
      to % kOsPageBytes != 0 || !job::kEverywhere.contains(to)) {
    return std::nullopt;
  }
  return to + (unmapped.start - moving.start);
}

void Orders::accept_replacement() {
  if (is_putting_back()) control_->remapping.put_back = Return::reported;
  for (job::Order& order : control_->batches()) {
    if (order.is_giving_back()) order.events |= job::Order::kReplaced;
  }
  control_->turn = 0;
}

// They stay claimed until all such events have been heard.
bool Orders::meets_give_back(Range range, bool is_move) const {
  return busy() && std::ranges::any_of(control_->batches(), [&](const job::Order& order) {
           return order.range.overlaps(range) && order.is_giving_back() &&
                  (is_move || order.range != range || (order.events & job::Order::kReplaced) == 0);
         });
}

bool Orders::recall(Range range) {
  bool recalled = true;
  for (size_t i = 0; i < orders_.size(); ++i) {
    if (!orders_[i].range.overlaps(range)) continue;
    job::Order& shared = control_->orders[i];
    if (shared.leave_posted(State::cancelled) || shared.state == State::cancelled) {
      settle(i, State::cancelled);
    } else {
      recalled = false;
    }
  }
  return recalled;
}

bool Orders::has_abandoned(Range range) const {
  return std::ranges::any_of(abandoned_, [range](Range page) { return page.overlaps(range); });
}

std::optional<Range> Orders::growth() const {
  const job::Growth& growth = control_->growth;
  if (growth.is_under_way != 0) return std::nullopt;
  return Range{growth.start, growth.end};
}

bool Orders::finish() {
  bool whole = true;
  while (busy()) whole &= finish_batch();
  return whole;
}

bool Orders::finish_batch() {
  const auto [first, end] = batches_.front();
  bool whole = true;
  for (size_t i = first; i < end; ++i) {
    if (orders_[i].range.empty()) continue;
    const State state = control_->orders[i].state.load(std::memory_order_acquire);
    whole &= state != State::claimed;
    unsettled_ = std::span(orders_).first(end).subspan(i);
    settle(i, state);
  }
  unsettled_ = {};
  batches_.erase(batches_.begin());
  // From now on their pages may change, so the next daemon must not settle them again.
  const std::span settled = std::span(control_->orders).subspan(first, end - first);
  for (job::Order& order : busy() ? settled : control_->batches())
    order.state.store(State::cancelled, std::memory_order_release);
  publish_end();
  if (!busy()) agent_.batch_settled();
  return whole;
}

void Orders::settle(size_t index, State state) {
  orders_[index].has_rest = control_->orders[index].has_rest != 0;
  orders_[index].is_sketched = control_->orders[index].is_sketched != 0;
  if ((control_->orders[index].events & job::Order::kAbandoned) != 0)
    abandoned_.push_back(orders_[index].range);
  settle_(std::exchange(orders_[index], {}), state);
}

}  // namespace pagelend::pager
