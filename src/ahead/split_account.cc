#include "ahead/split_account.h"

namespace pagelend::ahead {
namespace {

constexpr Duration kMaxCredit = 1s;
/// About 2% of a wait goes to further trials, since a program may change.
constexpr Duration kTrialShareOfStall = 4us;
/// The pace follows about this many stalls.
constexpr double kMemory = 256;
constexpr double kAmpleMissesForStall = 8;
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

void SplitAccount::earn(Duration amount) { credit_ = std::min(credit_ + amount, kMaxCredit); }

void SplitAccount::followed(const SplitSites& sites, uint64_t misses) {
  if (misses <= (sites == sites_ ? misses_at_sites_ : misses_at_sites_ / kShortRunDivisor)) return;
  sites_ = sites;
  misses_at_sites_ = misses;
}

}  // namespace pagelend::ahead
