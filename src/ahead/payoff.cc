#include "ahead/payoff.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pagelend::ahead {
namespace {

/// A second that the node saves the job is worth this many of the scout's. The scout works mostly
/// while the job's own core stands idle, and a stall also costs the job two wake-ups that the node
/// does not see. On a busy machine those take as long as the fetch.
constexpr double kWorthOfWaiting = 6;
/// Up to this load there are cores for scouts, and a thread that has none keeps the node polling
/// instead. Above it, a thread that wakes often finds a scout on its core. With no core to spare, a
/// guess keeps only a part of its worth, which is little more than the work that a stall takes.
constexpr double kLightLoad = 0.75;
constexpr double kWorthLeftAtFullLoad = 1.0 / 12;
/// In waits.
constexpr double kPatience = 1.25;
/// All that holds for a thread whose misses would take this part of its time, and less for others.
constexpr double kMostlyWaiting = 0.4;
/// A wrong guess costs this part of a wait: the link, the daemon's time and the page it displaces.
constexpr double kCostOfWrongGuess = 0.5;
constexpr double kLeastAccuracy = 0.45;
constexpr double kFullAccuracy = 0.75;
/// A thread whose runs keep earning nothing spends this part of its waits on more of them.
constexpr double kMaxTrialDivisor = 256;
/// What the node pays to wake a scout and hear from it.
constexpr Duration kCostOfOrder = 15us;
/// A spot check that succeeds costs one wait, so checks are about this many waits apart.
constexpr int kWaitsBetweenAudits = 64;
constexpr uint32_t kMaxAuditPeriod = 4096;
/// Estimates follow about this many of their latest samples.
constexpr int kMemory = 16;
constexpr int kLongMemory = 64;

}  // namespace

bool Payoff::affordable(uint32_t after_stalls) const {
  return !is_resting_ || is_unbounded() || (stalls_ + after_stalls) % kStallsForLoneRun == 0;
}

Trust Payoff::trust() const {
  if (accuracy_ >= kFullAccuracy) return Trust::full;
  return accuracy_ >= kLeastAccuracy ? Trust::some : Trust::none;
}

bool Payoff::is_crowded() const { return load_ > kLightLoad; }

Duration Payoff::price() const {
  if (is_unbounded()) return 1s;
  return std::chrono::duration_cast<Duration>(wait_ * kWorthOfWaiting);
}

// A thread is several times as quick as its scout, and overtakes it soon after its own wait.
Duration Payoff::patience() const {
  if (is_unbounded()) return 1s;
  return std::chrono::duration_cast<Duration>(wait_ * kPatience);
}

void Payoff::missed(Time now) {
  const Duration gap = std::min(now - std::exchange(last_miss_, now), kLongMemory * wait_);
  between_misses_ += (gap - between_misses_) / kLongMemory;
}

// A wait that is saved counts in full if the thread would mostly be waiting, and has a core to use
// the time on.
double Payoff::urgency() const {
  const double waiting = wait_ / (kMostlyWaiting * (between_misses_ + 1ns));
  const double running = 1.0 * (busy_ + 1ns) / (delayed_ + 1ns);
  return std::min(waiting * waiting, 1.0) * std::min(running, 1.0);
}

// A scout that rests times no fetch and waits for no core, so it must learn of both from elsewhere.
void Payoff::stalled(Duration usual_wait) {
  ++stalls_;
  if (is_resting_ && usual_wait > wait_) timed_fetch(usual_wait);
  if (is_resting_ && delayed_ > busy_ && !is_crowded()) {
    delayed_ = busy_;
    trial_divisor_ = kMinTrialDivisor;
  }
  earn(std::chrono::duration_cast<Duration>(wait_ * (urgency() / trial_divisor_)));
}

void Payoff::started_run() { earn(-kCostOfOrder); }

void Payoff::worked(Duration busy, Duration delayed) {
  busy_ += (busy - busy_) / kLongMemory;
  delayed_ += (delayed - delayed_) / kLongMemory;
  earn(-busy - delayed);
}

void Payoff::guess_arrived() {
  const double saved = accuracy_ - (1 - accuracy_) * kCostOfWrongGuess;
  const double crowding = std::max(load_ - kLightLoad, 0.0) / (1 - kLightLoad);
  const double worth = std::pow(kWorthLeftAtFullLoad, crowding);
  earn(std::chrono::duration_cast<Duration>(price() * (saved * urgency() * worth)));
}

// Short times count for more. On a machine with no core left the others are waits for one, and
// scouts that earned by those would keep it so.
void Payoff::timed_fetch(Duration wait) {
  wait_ += wait < wait_ ? (wait - wait_) / 2 : std::min(wait - wait_, wait_) / kMemory;
}

bool Payoff::wants_audit(Time now) {
  if (--until_audit_ > 0) return false;
  const bool too_soon = now - std::exchange(last_audit_, now) < kWaitsBetweenAudits * wait_;
  audit_period_ = std::clamp(too_soon ? audit_period_ * 2 : audit_period_ / 2, kMinAuditPeriod,
                             trust() == Trust::full ? kMaxAuditPeriod : kMinAuditPeriod);
  until_audit_ = audit_period_ / 2 + random_() % audit_period_;
  return true;
}

void Payoff::audited(bool right) { accuracy_ += ((right ? 1 : 0) - accuracy_) / kMemory; }

void Payoff::earn(Duration amount) {
  credit_ = std::clamp(credit_ + amount, -2 * kTrialCredit, kMaxCredit);
  if (credit_ >= 2 * kTrialCredit) trial_divisor_ = kMinTrialDivisor;
  if (credit_ <= Duration::zero()) is_resting_ = true;
  if (credit_ >= kTrialCredit && std::exchange(is_resting_, false)) {
    trial_divisor_ = std::min(2 * trial_divisor_, kMaxTrialDivisor);
  }
}

}  // namespace pagelend::ahead
