#include "ahead/lines/line_shard.h"

namespace pagelend::pager {
namespace {

using lines::kLineBits;
using Place = lines::SharedWindow::Place;

/// Each step is taken for this many probes at a time, so that their cache misses overlap.
constexpr size_t kProbesAtOnce = 256;
constexpr Duration kLongestWait = 30ms;
/// A thread whose misses are this many times in a row within a page's length is walking, and is
/// better served by pages and their read-ahead.
constexpr uint32_t kStepsOfWalk = 3;
/// One line in this time goes through the loop, so that its set knows of its use.
constexpr Duration kSampleInterval = 1ms;

}  // namespace

// A thread that has seen `is_listening` has rung before, so one more look finds it.
LineShard::Stepped LineShard::step(Time now) {
  now_ = now;
  must_ring_ = false;
  const bool is_idle =
      waiters_.empty() && now > std::max(served_at_, desk_.used_at.load()) + kListenFor;
  window_.set_listening(!is_idle);
  if (serve_seats()) window_.set_listening(true);
  if (link_) link_->send_due(now);
  handed_ -= desk_.ended.drain([this](EndedLine ended) { ended_.push_back(ended); });
  if (link_) link_->receive(ended_, unhanded_);
  settle();
  const bool has_more = take_probes();
  if (link_) link_->send_due(now);
  for (; !waiters_.empty() && now > waiters_[0].since + kLongestWait;
       waiters_.erase(waiters_.begin()))
    give_up(waiters_.front());
  hand_over();
  desk_.waits.publish();
  desk_.answers.publish();

  Stepped stepped{.must_ring = must_ring_ || desk_.answers.room() < LineDesk::kMostAnswers / 2,
                  .is_listening = window_.window().is_listening != 0};
  if (link_) stepped.link = link_->wait(now);
  if (has_more) stepped.link.until = now;
  return stepped;
}

bool LineShard::serve_seats() {
  if (!window_.seats().rung.take([this](size_t seat) { serve(seat); })) return false;
  served_at_ = now_;
  desk_.stalls.publish();
  fetch_fresh();
  return true;
}

void LineShard::serve(size_t seat) {
  using enum Place::State;
  const lines::Seat& asking = window_.seats().seats[seat];
  const LineDesk::Wait wait{seat, asking.thread, asking.address, now_};
  const uint64_t address = wait.address;
  std::erase_if(waiters_, [seat](const Waiter& other) { return other.seat == seat; });

  Walk& walk = walks_[seat];
  const bool is_near = address - walk.address + kPageBytes < 2 * kPageBytes;
  walk = {address, is_near ? walk.steps + 1 : 0};
  if (walk.steps >= kStepsOfWalk || !window_.may_have_line(address)) return window_.wake(seat);
  const auto [way, state] = place(address, Urgency::fault);
  if (state == none) return window_.wake(seat);
  if (state == fresh) place_beyond(address, Urgency::fault);
  const lines::Registers& registers = asking.registers;
  must_ring_ |= desk_.stalls.push(
      {wait, state != fresh, {registers.general, registers.rip, registers.flags, asking.owner}});
  state == filled ? window_.wake(seat) : waiters_.push_back({wait, way});
}

// Gives whether it has left some that it could take.
bool LineShard::take_probes() {
  if (unhanded_.size() >= LineDesk::kMostHanded || (link_ && link_->is_full())) return false;
  probes_.clear();
  desk_.probes.drain([this](LineDesk::Probe probe) { probes_.push_back(probe); }, kProbesAtOnce);
  for (const LineDesk::Probe probe : probes_) window_.expect_place(probe.address >> kLineBits);
  for (const auto [address, is_exact] : probes_) {
    const Urgency urgency = is_exact != 0 ? Urgency::ahead : Urgency::guess;
    if (place(address, urgency).state == Place::State::filled && is_exact == 0)
      place_beyond(address, urgency);
  }
  if (fresh_.empty()) return !desk_.probes.empty();
  const auto exact = std::ranges::count(fresh_, Urgency::ahead, &PlacedLine::urgency);
  desk_.last_placed = fresh_.back().address;
  desk_.placed[0] += fresh_.size() - exact;
  desk_.placed[1] += exact;
  fetch_fresh();
  return !desk_.probes.empty();
}

Place LineShard::place(uint64_t address, Urgency urgency) {
  const Place place = window_.place(address >> kLineBits);
  if (place.state == Place::State::fresh) fresh_.push_back({address, place.way, urgency});
  return place;
}

void LineShard::place_beyond(uint64_t address, Urgency urgency) {
  const uint64_t next = job::round_down(address, kLineBytes) + kLineBytes;
  if (address + kReachBytes >= next && window_.may_have_line(next)) place(next, urgency);
}

// The origins are read after the ways have their tags. So whoever withdraws a page has either
// cleared its origin by then, or finds the tag and drops the line.
void LineShard::fetch_fresh() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  origins_.assign(fresh_.size(), std::nullopt);
  for (size_t at = 0; link_ && at < fresh_.size(); ++at)
    origins_[at] = window_.origin_of(fresh_[at].address);
  for (size_t at = 0; const PlacedLine& line : fresh_) {
    const auto& origin = origins_[at++];
    if (origin && now_ >= next_sample_) {
      next_sample_ = now_ + kSampleInterval;
    } else if (origin && link_->ask(line, *origin, now_)) {
      continue;
    }
    line.urgency == Urgency::fault ? unhanded_.push_front(line) : unhanded_.push_back(line);
  }
  fresh_.clear();
}

void LineShard::settle() {
  if (ended_.empty()) return;
  for (const EndedLine& ended : ended_) window_.expect_settle(ended.way);
  probes_.clear();
  for (const auto [way, has_come, runs_on] : ended_) {
    const uint64_t next = (window_.line_in(way) + 1) << kLineBits;
    const bool is_usable = window_.settle(way, has_come);
    if (std::ranges::find(waiters_, way, &Waiter::way) != waiters_.end()) end_waits(way, is_usable);
    if (!runs_on || !is_usable || !window_.may_have_line(next)) continue;
    probes_.push_back({next, 0});
    window_.expect_place(next >> kLineBits);
  }
  ended_.clear();
  for (const LineDesk::Probe sequel : probes_) place(sequel.address, Urgency::guess);
  fetch_fresh();
}

void LineShard::end_waits(Way way, bool is_usable) {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (waiter.way != way) return false;
    if (is_usable) {
      window_.wake(waiter.seat);
      (void)desk_.waits.push(std::chrono::steady_clock::now() - waiter.since);
    } else {
      give_up(waiter);
    }
    return true;
  });
}

void LineShard::give_up(const Waiter& waiter) {
  (void)desk_.lost_waits.push({waiter.seat, waiter.thread, waiter.address, waiter.since});
  desk_.lost_waits.publish();
  window_.wake(waiter.seat);
}

void LineShard::hand_over() {
  for (; !unhanded_.empty() && handed_ < LineDesk::kMostHanded; unhanded_.pop_front()) {
    if (!desk_.handed.push(unhanded_.front())) break;
    ++handed_;
    must_ring_ = true;
  }
  desk_.handed.publish();
}

}  // namespace pagelend::pager
