#include "core/epochs/needs.h"

#include <utility>

namespace pagelend {
namespace {

/// A hole must be wanted this many times as often as the page that it displaces. So jobs that are
/// about as busy never take each other's pages, and nothing that gave way comes straight back.
constexpr double kMargin = 4;
/// A hard disk slows a job by less than this, so a starved job's pages do not pass for unused.
constexpr double kUnusedBelowMean = 64;
/// Fewer cost a thread under 7% of its time on a hard disk, and are too few to measure.
constexpr double kLeastMissesASecond = 8;
/// Every job has a few pages that happen not to have been fetched lately.
constexpr double kLeastGainASecond = 1;
/// A smaller part of the hosted pages is not worth a job's turn: its loads would displace others.
constexpr uint64_t kLeastStalePart = 512;
/// Fetches are counted over about this many epochs, so they say nothing of younger pages.
constexpr int kLeastStaleEpochs = 2;
/// The steps between two ages of which one is twice the other.
constexpr int kTwice = 2;

int youngest_stale(Duration epoch) {
  return std::min(age_of(kLeastStaleEpochs * epoch) + 1, kAgeBuckets - 1);
}

double real(uint64_t count) { return static_cast<double>(count); }

Age age_of_need(size_t pages, double uses_a_second) {
  const std::chrono::duration<double> between(real(pages) / kRunPages / uses_a_second);
  return age_of(std::chrono::duration_cast<Duration>(between));
}

/// The age from which it gains most to replace hosted pages by holes that are each worth `worth`
/// fetches a second. It goes no further than it takes to find `wanted` pages.
Age stale_for(const AgeHistogram& held, const AgeHistogram& fetched, double worth, uint64_t wanted,
              int youngest) {
  Age stale_from = kAgeBuckets;
  double best = kLeastGainASecond;
  double gain = 0;
  uint64_t pages = 0;
  for (Age age = kAgeBuckets; age-- > youngest;) {
    pages += held.pages.at(age);
    gain += real(held.pages.at(age)) * worth - real(fetched.pages.at(age)) / 3600;
    if (gain <= best) continue;
    best = gain;
    stale_from = age;
    if (pages >= wanted) break;
  }
  return stale_from;
}

}  // namespace

Relief choose_relief(const AgeHistogram& held, const AgeHistogram& fetched,
                     const AgeHistogram& needs, uint64_t free, Duration epoch) {
  Relief relief;
  uint64_t holes = 0;
  for (Age age = 0; age < kAgeBuckets; ++age) {
    holes += needs.pages.at(age);
    if (needs.pages.at(age) == 0) continue;
    if (holes <= free) {
      relief.exempt_below = age + 1;
      continue;
    }
    const double worth = 1.0 * 1s / (start_of(age + 1) * kRunPages) / kMargin;
    // Once it has them, a set uses its pages about as often as it now misses in a run.
    const int youngest = std::clamp(age + kTwice, youngest_stale(epoch), kAgeBuckets - 1);
    const Age stale_from = stale_for(held, fetched, worth, holes - free, youngest);
    const uint64_t stale = held.at_least(stale_from);
    const bool are_many = 2 * stale >= holes - free;
    if (!are_many && stale <= held.total() / kLeastStalePart) continue;
    relief.stale_from = std::min(relief.stale_from, stale_from);
    relief.served_in_turn_below = age + 1;
    if (are_many) relief.served_below = age + 1;
    if (stale >= holes - free) relief.exempt_below = age + 1;
  }
  Age median = kAgeBuckets - 1;
  while (2 * needs.at_least(median) < needs.total()) --median;
  if (needs.total() > 0)
    relief.urgent_below = static_cast<Age>(std::max(median - 2 * kTwice + 1, 0));
  return relief;
}

Age choose_unused(const AgeHistogram& held, const AgeHistogram& fetched, uint64_t wanted,
                  Duration epoch) {
  const double mean = real(fetched.total()) / 3600 / real(held.total() + 1);
  return stale_for(held, fetched, mean / kUnusedBelowMean, wanted, youngest_stale(epoch));
}

AgeHistogram Needs::report(Time now) {
  const Duration passed = now - std::exchange(reported_, now);
  AgeHistogram needs;
  for (Need* need : needs_) {
    if (const size_t holes = need->review(passed, epoch_)) needs.pages.at(need->age_) += holes;
  }
  return needs;
}

Need::Need(Needs* needs, std::function<Pages()> pages) : needs_(needs), pages_(std::move(pages)) {
  if (needs_ != nullptr) needs_->needs_.push_back(this);
}

Need::~Need() {
  if (needs_ != nullptr) std::erase(needs_->needs_, this);
}

bool Need::served() const {
  if (needs_ == nullptr) return false;
  return age_ < (in_turn_ ? needs_->relief_.served_in_turn_below : needs_->relief_.served_below);
}

bool Need::exempt() const {
  if (needs_ == nullptr) return false;
  return age_ < needs_->relief_.exempt_below || age_without_places_ < needs_->relief_.urgent_below;
}

// A loop meets its holes in bursts, and the rate of misses outlasts holes that have been filled. So
// a hole never counts for more than the set's other evicted pages.
size_t Need::review(Duration passed, Duration epoch) {
  fetch_rate_.update(std::exchange(fetches_, 0), passed, epoch);
  miss_rate_.update(std::exchange(misses_, 0), passed, epoch);
  age_ = age_without_places_ = kAgeBuckets;
  const double misses = miss_rate_.a_second();
  if (misses < kLeastMissesASecond) return 0;
  const Pages pages = pages_();
  age_ = std::max(age_of_need(pages.holes, misses),
                  age_of_need(pages.evicted, std::max(fetch_rate_.a_second(), misses)));
  age_without_places_ = std::max(age_, age_of_need(pages.evicted, misses));
  return pages.holes;
}

}  // namespace pagelend
