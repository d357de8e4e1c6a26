#include "sim/paging/fake_agent.h"

#include <cstring>

namespace pagelend::sim {

using job::Control;
using job::Order;
using CallKind = job::Call::Kind;
using State = Order::State;

void FakeAgent::accepted() {
  is_accepted_ = true;
  received_.notify();
}

void FakeAgent::evict(size_t first, size_t orders) {
  batches_.push_back(std::span(control_->orders).subspan(first, orders));
  received_.notify();
}

Task FakeAgent::attach(bool is_forked) {
  if (is_forked) co_await process_.fault_in(FakeProcess::kDoorbell.start, false, 1);
  say_(Says::attach);
  process_.threads.start(serve());
  while (!is_accepted_) co_await received_.wait();
}

Task FakeAgent::call(CallKind kind, Range range, pid_t thread) {
  co_await process_.discard(FakeProcess::kDoorbell);
  control_->call.kind = kind;
  control_->call.range = range;
  control_->call.result = job::Call::kUnanswered;
  co_await process_.threads.yield();
  co_await process_.fault_in(FakeProcess::kDoorbell.start, false, thread);
  if (control_->call.result != job::Call::kUnanswered) co_return;
  // The node had filled it for an earlier fault, just before the call was opened.
  co_await process_.discard(FakeProcess::kDoorbell);
  co_await process_.fault_in(FakeProcess::kDoorbell.start, false, thread);
  PL_CHECK(control_->call.result != job::Call::kUnanswered);
}

Task FakeAgent::change_layout(Range from, Range to, pid_t thread, Task change) {
  const bool announces = forks_ > 0;
  if (announces) co_await call(CallKind::announce, from, thread);
  co_await layout_.lock();
  const bool stills = !from.empty() && (from.overlaps(job::kArena) || to.overlaps(job::kArena));
  if (stills) co_await still_lanes();
  co_await change;
  co_await process_.threads.yield();
  for (Order& order : control_->batches()) {
    if (order.range.overlaps(from) || order.range.overlaps(to))
      order.leave_posted(State::cancelled);
  }
  if (stills) let_lanes_go();
  layout_.unlock();
  if (announces) co_await call(CallKind::announce, Range(), thread);
}

Task FakeAgent::before_fork(pid_t thread) {
  co_await session.lock();
  co_await call(CallKind::fork, Range(), thread);
  co_await layout_.lock();
  ++forks_;
  layout_.unlock();
  session.unlock();
}

Task FakeAgent::after_fork(pid_t thread) {
  --forks_;
  co_await session.lock();
  co_await change_layout(Range(), job::kEverywhere, thread, []() -> Task { co_return; }());
  session.unlock();
}

Task FakeAgent::serve() {
  for (;;) {
    while (batches_.empty()) co_await received_.wait();
    const std::span orders = batches_.front();
    batches_.pop_front();
    co_await layout_.lock();
    co_await carry_out(orders);
    layout_.unlock();
    say_(Says::done);
  }
}

Task FakeAgent::carry_out(std::span<Order> orders) {
  using Fate = Victim::Fate;
  Threads& threads = process_.threads;
  std::vector<Victim> victims;
  for (Order& order : orders) {
    if (order.events != 0) order.leave_posted(State::cancelled);
    if (!order.leave_posted(State::claimed)) continue;
    for (uintptr_t half = order.range.start; half < order.range.end; half += kOsPageBytes) {
      victims.push_back({&order, half});
    }
  }
  for (size_t first = 0, end = 0; first < victims.size(); first = end) {
    end = first + 1;
    while (end < victims.size() && is_in_run(victims[end - 1], victims[end])) ++end;
    // A half that stays behind its page would no longer be counted.
    const Victim* before = first > 0 ? &victims[first - 1] : nullptr;
    if (before != nullptr && before->order == victims[first].order &&
        (before->fate == Fate::stays || before->fate == Fate::busy)) {
      victims[first].fate = before->fate;
      end = first + 1;
      continue;
    }
    co_await take(std::span(victims).subspan(first, end - first));
  }
  co_await threads.yield();
  for (Victim& victim : victims) {
    if (victim.fate != Fate::staged) continue;
    if (victim.frame->references > 0) {
      co_await put_back(victim);
    } else {
      victim.fate = Fate::gone;
    }
    victim.frame.reset();
  }
  co_await threads.yield();
  for (std::span<Victim> left = victims; !left.empty();) {
    Order& order = *left.front().order;
    const std::span<Victim> halves = left.first(order.range.bytes() / kOsPageBytes);
    const auto is_in_place = [](const Victim& half) {
      return half.fate != Fate::gone && half.fate != Fate::missing;
    };
    order.has_rest = std::ranges::any_of(halves, is_in_place) ? 1 : 0;
    order.state = damaged_ ? State::damaged : outcome_of(halves);
    left = left.subspan(halves.size());
  }
  co_await threads.yield();
}

Task FakeAgent::still_lanes() {
  control_->lanes_turn += Control::kWantsLanesStill;
  while (control_->lanes_turn % Control::kWantsLanesStill != 0)
    co_await process_.threads.sleep(10us);
}

Task FakeAgent::begin_turn() {
  while (control_->turn != 0) co_await process_.threads.yield();
  control_->turn = Control::kMoving;
}

void FakeAgent::end_turn() {
  if ((control_->turn.fetch_and(Control::kReading) & Control::kAwaited) != 0)
    say_(Says::read_events);
}

bool FakeAgent::is_in_run(const Victim& earlier, const Victim& later) {
  const auto is_plain = [](const OsPage& page) {
    return page.frame.use_count() == 1 && page.frame->pins == 0;
  };
  const OsPage& low = process_.at(earlier.address);
  const OsPage& high = process_.at(later.address);
  return later.address == earlier.address + kOsPageBytes && low.mapping == high.mapping &&
         low.watcher == high.watcher && is_plain(low) && is_plain(high);
}

Task FakeAgent::take(std::span<Victim> run) {
  using Fate = Victim::Fate;
  co_await begin_turn();
  const bool has_events =
      std::ranges::any_of(run, [](const Victim& each) { return each.order->events != 0; });
  process_.contested = run.front().address;
  co_await process_.threads.yield();
  process_.contested = 0;
  // The staging area has the main userfaultfd.
  if (has_events || process_.userfaults.front().changing > 0) {
    verdict_.probe("kernel: move refused for an event");
  } else {
    for (size_t i = 0; i < run.size(); ++i) {
      const bool follows =
          i > 0 && run[i - 1].order == run[i].order && run[i - 1].fate == Fate::stays;
      run[i].fate = follows ? Fate::stays : move_out(run[i]);
    }
  }
  end_turn();
  co_await process_.threads.yield();
}

FakeAgent::Victim::Fate FakeAgent::move_out(Victim& victim) {
  using Fate = Victim::Fate;
  OsPage& page = process_.at(victim.address);
  if (!page.is_watched || !page.frame) return Fate::missing;
  if (page.frame->pins > 0) {
    verdict_.probe("kernel: move refused for a pin");
    return Fate::stays;
  }
  process_.unshare(page);
  victim.frame = std::move(page.frame);
  victim.was_staged = true;
  page.is_protected = false;
  if (victim.order->task != Order::Task::drop)
    std::memcpy(copy_of(victim), victim.frame->words.data(), kOsPageBytes);
  return Fate::staged;
}

Task FakeAgent::put_back(Victim& victim) {
  verdict_.probe("kernel: moved page still in use");
  for (;;) {
    co_await still_lanes();
    co_await begin_turn();
    const uint8_t events = victim.order->events;
    const bool emptied = (events & Order::emptied_at(victim.address)) != 0;
    const bool moved = (events & Order::kMoved) != 0;
    co_await process_.threads.yield();
    end_turn();
    let_lanes_go();
    OsPage& page = process_.at(victim.address);
    const bool fails = moved || (!emptied && (!page.is_watched || page.frame));
    const bool is_refused = !emptied && process_.watcher_at(victim.address).changing > 0;
    if (fails ? !process_.is_changing() : !is_refused) {
      damaged_ |= fails;
      if (!emptied && !damaged_) page.frame = std::move(victim.frame);
      if (emptied && (events & Order::kUnmapped) != 0) victim.order->events |= Order::kAbandoned;
      victim.fate = emptied ? Victim::Fate::gone : Victim::Fate::put_back;
      co_return;
    }
    co_await process_.threads.sleep(50us);
  }
}

State FakeAgent::outcome_of(std::span<Victim> halves) {
  using Fate = Victim::Fate;
  const Order& order = *halves.front().order;
  const auto has = [&](Fate fate) { return std::ranges::count(halves, fate, &Victim::fate) > 0; };
  const bool child_lacks_it = has(Fate::put_back) && (order.events & Order::kForked) != 0;
  if (has(Fate::gone) || has(Fate::missing) || child_lacks_it) {
    const bool dirty = order.task == Order::Task::take_dirty;
    for (const Victim& half : halves) {
      if (dirty && !half.was_staged) std::memset(copy_of(half), 0, kOsPageBytes);
    }
    const bool has_bytes = dirty || std::ranges::all_of(halves, &Victim::was_staged);
    return has_bytes ? State::evicted : State::evicted_without_bytes;
  }
  if (has(Fate::put_back)) return State::put_back;
  return has(Fate::busy) ? State::cancelled : State::kept;
}

std::byte* FakeAgent::copy_of(const Victim& victim) {
  return &control_->buffer[victim.order->offset + (victim.address - victim.order->range.start)];
}

}  // namespace pagelend::sim
