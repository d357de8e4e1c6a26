#include "ahead/payoff.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// A second that the node saves the job is worth this many of the scout's. The scout works mostly
/// while the job's own core stands idle, and a stall also costs the job two wake-ups that the node
/// does not see. On a busy machine those take as long as the fetch.
constexpr double kWorthOfWaiting = 4;
/// A wrong guess costs this part of a wait: the link, the daemon's time and the page it displaces.
constexpr double kCostOfWrongGuess = 0.5;
constexpr double kLeastAccuracy = 0.45;
constexpr double kFullAccuracy = 0.75;
/// The part of a stall that may go into runs which earn nothing.
constexpr int kTrialDivisor = 32;
/// An audit that succeeds costs one wait, so audits are about this many waits apart.
constexpr int kWaitsBetweenAudits = 64;
constexpr uint32_t kMaxAuditPeriod = 4096;
/// Estimates follow about this many of their latest samples.
constexpr int kMemory = 16;

}  // namespace

Trust Payoff::trust() const {
  if (accuracy_ >= kFullAccuracy) return Trust::full;
  return accuracy_ >= kLeastAccuracy ? Trust::some : Trust::none;
}

void Payoff::stalled() { earn(wait_ / kTrialDivisor); }

void Payoff::worked(Duration busy, Duration delayed) { earn(-busy - delayed); }

void Payoff::guess_arrived() {
  const double saved = accuracy_ - (1 - accuracy_) * kCostOfWrongGuess;
  earn(std::chrono::duration_cast<Duration>(wait_ * (saved * kWorthOfWaiting)));
}

void Payoff::timed_fetch(Duration wait) { wait_ += (std::min(wait, 2 * wait_) - wait_) / kMemory; }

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
  credit_ = std::clamp(credit_ + amount, -kMaxCredit, kMaxCredit);
}

}  // namespace pagelend::ahead
