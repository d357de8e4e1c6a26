#pragma once

#include "core/base/types.h"

namespace pagelend::ahead {

/// What the recent audits say of a scout's guesses.
enum class Trust : uint8_t {
  none,  ///< Fetching them would cost more than it saves.
  some,
  full,  ///< They are worth a long run, and a disk read.
};

/// Decides whether running ahead of one thread pays. It keeps an account, in time: guesses earn the
/// waits that they save, and the scout's work is paid out of that. Nothing tells when a prefetched
/// page is used, so a few guesses are audited: they are not fetched, to see if the thread faults.
class Payoff {
 public:
  explicit Payoff(uint64_t seed) : random_(seed) {}

  /// Whether the account allows another run.
  bool affordable(uint32_t after_stalls = 0) const;
  Trust trust() const;
  double accuracy() const { return accuracy_; }
  /// The scout's work that a right guess is worth while cores are idle.
  Duration price() const;
  /// How long a run should go on without a find.
  Duration patience() const;

  /// The share of the machine's cores that have been busy lately.
  void set_load(double load) { load_ = load; }
  /// Guesses are worth less for that.
  bool is_crowded() const;

  /// The thread has stalled, or a guess has spared it that.
  void missed(Time now);
  /// Every stall earns a little, which keeps trying run-ahead on a program that may change.
  void stalled(Duration usual_wait = {});
  void renew_trial() { earn(std::max(kTrialCredit - credit_, Duration::zero())); }
  void started_run();
  /// `delayed` is how long the scout waited for a core meanwhile.
  void worked(Duration busy, Duration delayed);
  void guess_arrived();
  /// How long a fetch takes that waits for no other.
  void timed_fetch(Duration wait);

  /// Call it for each guess. True if this one is to be audited.
  bool wants_audit(Time now);
  void audited(bool right);

  /// Guesses that are right are then worth any time.
  bool ignores_time = false;

 private:
  bool is_unbounded() const { return ignores_time && trust() != Trust::none; }
  double urgency() const;
  void earn(Duration amount);

  static constexpr Duration kMaxCredit = 100ms;
  /// A scout needs many runs in a row to translate a program and learn its stalls. Single runs find
  /// little, and would never show that more would pay. So one that rests saves this much up.
  static constexpr Duration kTrialCredit = kMaxCredit / 8;
  /// Meanwhile a lone run now and then notices a large gain sooner.
  static constexpr uint64_t kStallsForLoneRun = 2048;
  static constexpr double kMinTrialDivisor = 32;
  static constexpr uint32_t kMinAuditPeriod = 8;

  Random random_;
  Duration credit_ = kTrialCredit;
  bool is_resting_ = false;
  uint64_t stalls_ = 0;
  /// A stall earns this part of a wait. It grows with each trial that fails.
  double trial_divisor_ = kMinTrialDivisor;
  double load_ = 0;
  Duration wait_ = 150us;
  Duration between_misses_ = wait_;
  Time last_miss_{};
  /// Means of what `worked` was told.
  Duration busy_{};
  Duration delayed_{};
  /// The share of recent audits in which the guess was right.
  double accuracy_ = 0.7;
  uint32_t audit_period_ = kMinAuditPeriod;
  uint32_t until_audit_ = kMinAuditPeriod;
  Time last_audit_{};
};

}  // namespace pagelend::ahead
