#include "core/owner/congestion.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kRound = 4ms;
/// The limit keeps this part after a loss. Each round adds some pages and a part of itself.
constexpr double kKept = 0.7;
constexpr double kAdded = 0.15;
constexpr double kAddedOnBadLink = 2;
constexpr double kAddedPart = 0.01;
/// A queue that stays so long would soon make lenders look silent. A buffer that holds it may be
/// TCP's to fill, so the limit does not yield wholly.
constexpr Duration kLongQueue = 5ms;
constexpr size_t kSlowRounds = 5;
constexpr double kLeastInLongQueue = 8;
/// No answer of a round being quicker shows a queue. A busy node delays only some.
constexpr Duration kStandingQueue = 200us;
/// A queue may be too short to be timed. No link that is merely bad loses so many pages.
constexpr double kHeavyLoss = 0.15;
constexpr double kPagesRecalled = 128;
constexpr Duration kFullFor = 300ms;
constexpr Duration kForgetAfter = 1s;
/// Under a cap, so much of the bandwidth can be used at once.
constexpr Duration kBurst = 1ms;

}  // namespace

Congestion::Congestion(Timers& timers) : timers_(timers), reopen_(timers, [this] { wake(); }) {}

void Congestion::cap(double bits_a_second) {
  const double seconds = bits_a_second > 0 ? 8.0 * kPageBytes / bits_a_second : 0;
  page_time_ = std::chrono::duration_cast<Duration>(seconds * 1s);
}

bool Congestion::look_for_room() {
  const bool is_over_cap = paid_at_ > timers_.now() + kBurst;
  if (!is_over_cap && in_flight_ + 1 <= limit_) return true;
  if (is_over_cap) reopen_.no_later_than(paid_at_ - kBurst / 2);
  is_awaited_ = true;
  return false;
}

void Congestion::wake() {
  if (!std::exchange(is_awaited_, false)) return;
  for (Timer* waiter : waiters_) waiter->soon();
}

void Congestion::sent(size_t pages) {
  in_flight_ += static_cast<double>(pages);
  carried(pages, 0);
}

Time Congestion::open_at() const { return page_time_ == 0ns ? Time() : paid_at_ - kBurst; }

void Congestion::carried(size_t pages, size_t in_flight) {
  round_.most_in_flight =
      std::max(round_.most_in_flight, in_flight_ + static_cast<double>(in_flight));
  if (page_time_ == 0ns) return;
  // Lines that pass the cap leave a bounded debt.
  const Time now = timers_.now();
  paid_at_ = std::clamp(paid_at_, now, now + 20 * kBurst) + static_cast<int>(pages) * page_time_;
}

void Congestion::finished(size_t pages) {
  in_flight_ -= static_cast<double>(pages);
  wake();
}

void Congestion::answered(size_t pages, Duration delay) {
  if (timers_.now() >= round_ends_) end_round();
  round_.answered += pages;
  round_.least_delay = std::min(round_.least_delay, delay);
}

void Congestion::missed(size_t pages) {
  if (timers_.now() >= round_ends_) end_round();
  round_.missed += pages;
}

void Congestion::turned_up(size_t pages) {
  for (Round* round : {&last_round_, &round_}) {
    const size_t cleared = std::min(pages, round->missed);
    round->missed -= cleared;
    pages -= cleared;
  }
  if (timers_.now() >= round_ends_) end_round();
}

void Congestion::end_round() {
  const Time now = timers_.now();
  round_ends_ = now + kRound;
  const Round judged = std::exchange(last_round_, std::exchange(round_, {0, 0, in_flight_}));
  const auto pages = static_cast<double>(judged.answered + judged.missed);
  lost_share_ +=
      (static_cast<double>(judged.missed) - pages * lost_share_) / std::max(pages, kPagesRecalled);
  slow_rounds_ = judged.least_delay > kLongQueue ? slow_rounds_ + 1 : 0;
  const bool has_queued = judged.answered > 0 && judged.least_delay > kStandingQueue;
  if (judged.missed > 0 && (has_queued || lost_share_ > kHeavyLoss))
    is_full_until_ = now + kFullFor;
  const bool is_full = now < is_full_until_;
  if (judged.missed > 0) {
    shrink(judged.most_in_flight, is_full ? 1 : kWide);
  } else if (slow_rounds_ >= kSlowRounds) {
    shrink(judged.most_in_flight, kLeastInLongQueue);
  } else if (now - shrunk_at_ < kForgetAfter) {
    limit_ += (is_full ? kAdded : kAddedOnBadLink) + kAddedPart * limit_;
  } else {
    limit_ = kNoLimit;
  }
}

void Congestion::shrink(double in_flight, double floor) {
  shrunk_at_ = timers_.now();
  limit_ = std::min(limit_, std::max(std::min(limit_, in_flight) * kKept, floor));
}

}  // namespace pagelend
