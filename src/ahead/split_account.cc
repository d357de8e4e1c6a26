#include "ahead/split_account.h"

namespace pagelend::ahead {
namespace {

constexpr Duration kMaxCredit = 1s;
/// Runs of many threads can seem to lose at once, when the program only enters a slower phase.
constexpr Duration kMaxDebt = 200ms;
/// About 2% of a wait goes to further trials, since a program may change.
constexpr Duration kTrialShareOfStall = 4us;
/// Surveys often fail while their scouts translate, or as a batch ends. So many are forgiven for
/// each scout, unless they take it from runs of other kinds that spare a thread most of its stalls.
constexpr size_t kFailuresForgiven = 6;
constexpr double kFewMissesForStall = 2;
constexpr uint64_t kMissesOfGoodRun = 1024;
/// The pace follows about this many stalls.
constexpr double kMemory = 128;
constexpr double kAmpleMissesForStall = 8;
constexpr Duration kLongestComparisonPeriod = 4s;
/// A run that is this much shorter than the known one is only the end of a batch, or an odd item.
constexpr uint64_t kShortRunDivisor = 16;

}  // namespace

void SplitAccount::passed_without(double misses, Duration time, bool was_foreseen) {
  misses_ += misses - misses_ / kMemory;
  time_ += time - time_ / kMemory;
  if (!was_foreseen && credit_ < kFirstCredit) credit_ += kTrialShareOfStall;
}

Duration SplitAccount::time_without(double misses) const {
  return std::chrono::duration_cast<Duration>(time_ * misses / std::max(misses_, 1.0));
}

bool SplitAccount::others_suffice() const { return misses_ > kMemory * kAmpleMissesForStall; }

void SplitAccount::earn(Duration amount) {
  credit_ = std::clamp(credit_ + amount, -kMaxDebt, kMaxCredit);
}

void SplitAccount::failed(size_t scouts) {
  if (++failures_ > kFailuresForgiven * std::max<size_t>(scouts, 1) ||
      misses_ >= kMemory * kFewMissesForStall)
    return;
  credit_ = std::max(credit_, kFirstCredit);
}

bool SplitAccount::wants_comparison(Time now) {
  if (!compared_at_) compared_at_ = now;
  if (now - *compared_at_ < comparison_period_) return false;
  compared_at_ = now;
  comparison_period_ = std::min(2 * comparison_period_, kLongestComparisonPeriod);
  return true;
}

void SplitAccount::followed(const SplitSites& sites, uint64_t misses) {
  if (misses >= kMissesOfGoodRun) failures_ = 0;
  if (misses <= (sites == sites_ ? misses_at_sites_ : misses_at_sites_ / kShortRunDivisor)) return;
  sites_ = sites;
  misses_at_sites_ = misses;
}

}  // namespace pagelend::ahead
