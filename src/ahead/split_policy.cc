#include "ahead/split_policy.h"

#include <algorithm>

namespace pagelend::ahead {
namespace {

/// The work, and the waiting for a core, that naming a page in time is worth. A thread goes no
/// faster than its scout, and foreseen pages are evicted more freely, so it is half of a wait.
constexpr Duration kWorthOfPage = 100us;
/// What one in vain costs the node.
constexpr Duration kCostOfPage = 50us;
constexpr Duration kCostOfStart = 1ms;
constexpr Duration kCostOfFailure = 15ms;
/// This part of a hold is taken for lost. The rest is waits that the thread would have had.
constexpr int kHoldDivisor = 6;
constexpr Duration kTrialCredit = 250ms;
constexpr Duration kMaxCredit = 2s;
constexpr uint64_t kMinPause = 32768;
constexpr uint64_t kMaxPause = 64 * kMinPause;
/// A thread is held for no longer than this, nor for longer than that after the scout's last word.
constexpr Duration kLongestHold = 3s;
constexpr Duration kLongestSilence = 100ms;
constexpr Duration kTellingInterval = 300us;

}  // namespace

SplitPolicy::SplitPolicy(Timers& timers, JobPages& pages, Counters& counters, uint64_t thread)
    : timers_(timers),
      pages_(pages),
      counters_(counters),
      mark_((thread << 2U | 2U) & kMarkBits),
      deadline_(timers,
                [this] {
                  earn(-kLongestSilence);
                  end();
                }),
      credit_(kTrialCredit),
      next_pause_(kMinPause) {}

bool SplitPolicy::starts(uint64_t address) {
  // A thread that has been woken has spoiled the survey.
  if (held_) end();
  if (is_running_ || is_resting()) return false;
  // The thread repeats the fault at which it was held.
  if (std::exchange(last_start_, address) == address) return false;
  held_ = address;
  earn(-kCostOfStart);
  is_running_ = true;
  named_ = 0;
  started_ = timers_.now();
  deadline_.start_in(kLongestSilence);
  return true;
}

void SplitPolicy::rest() {
  if (credit_ <= Duration::zero()) {
    credit_ = kTrialCredit;
    pause_ = std::exchange(next_pause_, std::min(4 * next_pause_, kMaxPause));
  }
  if (pause_ > 0) --pause_;
}

bool SplitPolicy::tells(const Stall& stall) {
  if (stall.under_way && timers_.now() - last_told_ < kTellingInterval) return false;
  last_told_ = timers_.now();
  return true;
}

uint32_t SplitPolicy::reported(const Report& report, std::span<const Sighting> sightings) {
  hints_.clear();
  uint32_t missing = 0;
  for (const Sighting sighting : sightings) {
    hints_.push_back(sighting.address / kSmallPageBytes * kSmallPageBytes +
                     sighting.missing * mark_ + sighting.written);
    missing += sighting.missing;
  }
  pages_.foresee(hints_);
  named_ += missing;
  counters_.prefetched += missing;
  const uint32_t followed = std::min(report.followed, named_);
  named_ -= followed;
  counters_.followed += followed;
  // The thread would have waited for a survey's pages too.
  const Duration work = Duration(report.busy_ns) + Duration(report.delayed_ns);
  if (held_) {
    survey_cost_ += work + (report.ended != 0 ? kCostOfFailure : Duration::zero());
  } else {
    earn(followed * (kWorthOfPage + kCostOfPage) - missing * kCostOfPage - work);
  }
  if (report.surveys == 0) release();
  if (held_) deadline_.start_in(kLongestSilence);
  if (report.ended == Report::kNoCall) credit_ -= kTrialCredit;
  if (report.ended != 0 || credit_ < -kTrialCredit / 2 || survey_cost_ > 2 * kTrialCredit ||
      (held_ && timers_.now() - started_ > kLongestHold)) {
    end();
  }
  return followed;
}

void SplitPolicy::end() {
  is_running_ = false;
  release();
}

void SplitPolicy::release() {
  if (!held_) return;
  deadline_.cancel();
  counters_.held_us += (timers_.now() - started_) / 1us;
  // A survey starts without the vector registers, so one that fails proves little.
  survey_cost_ += (timers_.now() - started_) / kHoldDivisor;
  earn(-std::min(std::exchange(survey_cost_, {}), kTrialCredit / 2));
  pages_.wake(*std::exchange(held_, std::nullopt));
}

void SplitPolicy::earn(Duration amount) {
  credit_ = std::min(credit_ + amount, kMaxCredit);
  if (credit_ == kMaxCredit) next_pause_ = kMinPause;
}

}  // namespace pagelend::ahead
