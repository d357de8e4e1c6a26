#include "ahead/split_policy.h"

#include <algorithm>
#include <cmath>

namespace pagelend::ahead {
namespace {

/// A survey that takes longer goes on beside its thread, with what it has copied by then.
constexpr Duration kLongestHold = 4ms;
/// About what a whole survey takes. It may hold its thread for so long where time does not count.
constexpr Duration kTimeOfSurvey = 25ms;
/// What a survey, and a page that is named in vain, cost the node.
constexpr Duration kCostOfStart = 1ms;
constexpr Duration kCostOfPage = 20us;
/// For a survey that finds no call, so that a program without one gets few.
constexpr Duration kCostOfSearch = 50ms;
/// A run ends when it has lost this much, beyond half of what it had saved or up to that much.
constexpr Duration kMostLoss = 150ms;
constexpr Duration kMostSetback = 1s;
/// Up to this load, a scout's time is worth only this part of its thread's. With no core to spare
/// it is worth that part, on top of what the thread's own pace shows.
constexpr double kLightLoad = 0.75;
constexpr double kWorthOfIdleCore = 1.0 / 6;
constexpr double kWorthOfBusyCore = 0.5;
constexpr double kWaitLeftUnderWay = 0.5;
/// A thread that shows no sign for longer than this is taken to be at other work.
constexpr Duration kLongestGap = 10ms;
constexpr uint32_t kStallsOfComparison = 256;
constexpr Duration kTellingInterval = 300us;

}  // namespace

SplitPolicy::SplitPolicy(Timers& timers, JobPages& pages, Commons& commons, Counters& counters,
                         uint64_t thread)
    : timers_(timers),
      pages_(pages),
      commons_(commons),
      counters_(counters),
      mark_((thread << 2U | 2U) & kMarkBits),
      deadline_(timers, [this] { release(); }),
      pause_(commons.account.sites()[0] == 0 ? kStallsOfComparison : 0) {}

bool SplitPolicy::may_start() const {
  return !is_running_ && pause_ == 0 && commons_.account.affords_survey();
}

// The survey is paid for in advance, so that many threads do not all fail at once.
bool SplitPolicy::starts(uint64_t address) {
  // The thread repeats the fault at which it was held.
  if (std::exchange(last_start_, address) == address) return false;
  commons_.account.earn(-kCostOfStart - kTimeOfSurvey);
  held_ = address;
  is_running_ = true;
  followed_ = named_ = 0;
  by_pace_ = by_waits_ = most_saved_ = {};
  started_ = last_event_ = timers_.now();
  deadline_.start_in(commons_.ignores_time ? kTimeOfSurvey : kLongestHold);
  return true;
}

Duration SplitPolicy::take_elapsed() {
  return std::min(timers_.now() - std::exchange(last_event_, timers_.now()), kLongestGap);
}

bool SplitPolicy::stalled(const Stall& stall, double spared) {
  const int unforeseen = stall.under_way ? 0 : 1;
  if (!is_running_) {
    commons_.account.passed_without(spared + unforeseen, take_elapsed(), stall.under_way);
    if (pause_ > 0) --pause_;
    return false;
  }
  release();
  earn(unforeseen, stall.under_way ? -kWaitLeftUnderWay : 0, {});
  if (followed_ == 0 || !commons_.account.wants_comparison(timers_.now())) return false;
  end();
  pause_ = kStallsOfComparison;
  return true;
}

bool SplitPolicy::tells(const Stall& stall) {
  if (stall.under_way && timers_.now() - last_told_ < kTellingInterval) return false;
  last_told_ = timers_.now();
  return true;
}

uint32_t SplitPolicy::reported(const Report& report, std::span<const Sighting> sightings,
                               double load) {
  const uint32_t missing = pass_on(sightings);
  if (report.surveys == 0) named_ += missing;
  if (report.ended != 0 && report.sites[0] == 0) commons_.account.earn(-kCostOfSearch);
  const uint32_t followed = std::min(report.followed, named_);
  named_ -= followed;
  counters_.followed += followed;
  commons_.account.followed(report.sites, followed_ += followed);

  const double crowding = std::max(load - kLightLoad, 0.0) / (1 - kLightLoad);
  const double worth = std::lerp(kWorthOfIdleCore, kWorthOfBusyCore, crowding);
  const Duration work(static_cast<int64_t>(report.busy_ns * worth));
  // The thread would have waited for a survey's pages too.
  earn(held_ ? missing : followed, followed, work);
  if (report.surveys == 0) release();
  if (report.ended != 0) end();
  return followed;
}

uint32_t SplitPolicy::pass_on(std::span<const Sighting> sightings) {
  hints_.clear();
  lines_.clear();
  uint32_t pages = 0;
  uint32_t lines = 0;
  for (const Sighting sighting : sightings) {
    if (sighting.line != 0) {
      lines_.push_back(sighting.address);
      lines += sighting.missing;
      continue;
    }
    hints_.push_back(sighting.address / kSmallPageBytes * kSmallPageBytes +
                     sighting.missing * mark_ + sighting.written);
    pages += sighting.missing;
  }
  if (!hints_.empty()) pages_.foresee(hints_);
  counters_.prefetched += pages;
  if (JobLines* sink = commons_.lines.sink; sink != nullptr && !lines_.empty()) {
    counters_.lines += sink->want_exactly(lines_);
  }
  return pages + lines;
}

// A survey that leads nowhere forfeits its payment, even if it has kept up with its thread.
void SplitPolicy::end() {
  if (!std::exchange(is_running_, false)) return;
  commons_.account.earn((followed_ > 0 ? kTimeOfSurvey : 0ms) - named_ * kCostOfPage);
  if (followed_ == 0) commons_.account.failed(commons_.lines.scouts);
  release();
}

void SplitPolicy::abandon() {
  is_running_ = false;
  release();
}

void SplitPolicy::release() {
  if (!held_) return;
  deadline_.cancel();
  counters_.held_us += (timers_.now() - started_) / 1us;
  commons_.held(timers_.now() - started_);
  pages_.wake(*std::exchange(held_, std::nullopt));
}

void SplitPolicy::earn(double passed, double spared, Duration cost) {
  SplitAccount& account = commons_.account;
  if (commons_.ignores_time) return account.earn(account.time_without(spared));
  const Duration before = std::min(by_pace_, by_waits_);
  by_pace_ += account.time_without(passed) - take_elapsed() - cost;
  by_waits_ += account.time_without(spared) - cost;
  const Duration saved = std::min(by_pace_, by_waits_);
  account.earn(saved - before);
  most_saved_ = std::max(most_saved_, saved);
  if (saved < std::max(most_saved_ / 2, most_saved_ - kMostSetback) - kMostLoss) end();
}

}  // namespace pagelend::ahead
