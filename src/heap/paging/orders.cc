#include "heap/paging/orders.h"

#include <utility>

#include "core/base/check.h"

namespace pagelend::pager {

void Orders::post(job::Kind kind, std::vector<Entry> orders, Settle settle, int file) {
  PL_CHECK(!busy_ && orders.size() <= job::Control::kMaxOrders);
  busy_ = true;
  kind_ = kind;
  orders_ = std::move(orders);
  abandoned_.clear();
  settle_ = std::move(settle);
  control_->orders_in_batch = static_cast<uint32_t>(orders_.size());
  for (size_t i = 0; i < orders_.size(); ++i) {
    job::Order& shared = control_->orders[i];
    shared.range = orders_[i].range;
    shared.offset = orders_[i].offset;
    shared.task = orders_[i].task;
    shared.of_file = orders_[i].of_file ? 1 : 0;
    shared.events = shared.has_rest = 0;
    shared.state.store(State::posted, std::memory_order_release);
  }
  control_->unsettled_evictions =
      kind == job::Kind::evict ? static_cast<uint32_t>(orders_.size()) : 0;
  agent_.start_batch(kind, orders_.size(), file);
}

std::vector<Orders::Entry> Orders::unsettled() {
  for (job::Order& order : control_->batch()) order.leave_posted(State::cancelled);
  std::vector<Entry> entries(
      std::min<size_t>(control_->unsettled_evictions, job::Control::kMaxOrders));
  for (size_t i = 0; i < entries.size(); ++i) {
    const job::Order& order = control_->orders[i];
    if (order.state != State::cancelled)
      entries[i] = {order.range, order.offset, order.task, order.of_file != 0};
  }
  return entries;
}

void Orders::resume(std::vector<Entry> evictions, Settle settle) {
  busy_ = true;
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
  uint8_t before = turn;
  if ((before & Control::kMoving) == 0) return true;
  return !turn.compare_exchange_strong(before, Control::kMoving | Control::kAwaited) &&
         (before & Control::kMoving) == 0;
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
  return busy_ && (control_->turn & job::Control::kMoving) != 0 &&
         std::ranges::any_of(control_->orders, &job::Order::is_giving_back);
}

void Orders::accept_replacement() {
  for (job::Order& order : control_->orders) {
    if (order.is_giving_back()) order.events |= job::Order::kReplaced;
  }
  control_->turn = 0;
}

// They stay claimed until all such events have been heard.
bool Orders::meets_give_back(Range range, bool is_move) const {
  return busy_ && std::ranges::any_of(control_->orders, [&](const job::Order& order) {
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
  for (size_t i = 0; i < orders_.size(); ++i) {
    if (orders_[i].range.empty()) continue;
    const State state = control_->orders[i].state.load(std::memory_order_acquire);
    whole &= state != State::claimed;
    settle(i, state);
  }
  control_->unsettled_evictions = 0;
  control_->orders_in_batch = 0;
  orders_.clear();
  busy_ = false;
  agent_.batch_settled();
  return whole;
}

void Orders::settle(size_t index, State state) {
  orders_[index].has_rest = control_->orders[index].has_rest != 0;
  if ((control_->orders[index].events & job::Order::kAbandoned) != 0)
    abandoned_.push_back(orders_[index].range);
  settle_(std::exchange(orders_[index], {}), state);
}

}  // namespace pagelend::pager
