#include "core/epochs/idle_pages.h"

#include <cmath>

namespace pagelend {
namespace {

constexpr Duration kLeastIdleTime = 10s;
constexpr Duration kStepDoublesIn = 4s;
constexpr Duration kReuseHalfLife = 10min;

}  // namespace

IdlePages::IdlePages(Timers& timers, ResidentSet& resident)
    : timers_(timers), resident_(resident), reviewed_(timers.now()), idle_after_(kLeastIdleTime) {}

void IdlePages::review() {
  since_review_ = timers_.now() - std::exchange(reviewed_, timers_.now());
  const auto fading = idle_after_ * std::exp2(-1.0 * since_review_ / kReuseHalfLife);
  idle_after_ = std::max(kLeastIdleTime, std::chrono::duration_cast<Duration>(fading));
  for (Age age = age_of(idle_after_ / 2); age < kAgeBuckets; ++age) {
    if (resident_.reuse().pages.at(age) == reuse_before_.pages.at(age)) continue;
    idle_after_ = std::max(idle_after_, 2 * start_of(age + 1));
    step_ = 1;
  }
  reuse_before_ = resident_.reuse();
}

AgeHistogram IdlePages::ages() const {
  const AgeHistogram own = resident_.ages();
  AgeHistogram idle;
  auto left = static_cast<uint64_t>(step_);
  for (Age age = kAgeBuckets - 1; start_of(age) >= idle_after_; --age) {
    idle.pages.at(age) = std::min(own.pages.at(age), left);
    left -= idle.pages.at(age);
  }
  return idle;
}

size_t IdlePages::give_up(size_t pages, Age from) {
  pages = std::min(pages, ages().at_least(from));
  if (pages == 0) return 0;
  resident_.shed(pages);
  const double growth = std::exp2(std::min(1.0 * since_review_ / kStepDoublesIn, 1.0));
  step_ = std::min(step_, static_cast<double>(pages + 1)) * growth;
  return pages;
}

}  // namespace pagelend
