#include "os/worker_count.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

/// A loop that is less busy than this makes up for a burst with larger batches.
constexpr double kFullLoop = 0.96;
/// A worker also waits for the loop, and so is never quite as busy.
constexpr double kFullWorker = 0.8;
constexpr double kComfortable = 0.65;
/// A smaller share of the loop's work is not worth a core.
constexpr double kWorthAWorker = 0.25;
/// Nor is a smaller gain. It is averaged over about this many stints, since bursts blur each.
constexpr double kLeastGain = 1.15;
constexpr double kStintsRecalled = 4;
constexpr size_t kRestingReviews = 40;

}  // namespace

size_t WorkerCount::review(const NodeLoad& load) {
  if (on_duty_ == 0) return on_duty_ = start(load);
  on_duty_ = adjust(load);
  during_ += load.progress;
  if (++served_ >= stint_ || on_duty_ == 0) end_stint();
  return on_duty_;
}

void WorkerCount::end_stint() {
  const double gain = std::min(during_ / static_cast<double>(served_) / (before_ + 1), 2.0);
  gain_ += (gain - gain_) / kStintsRecalled;
  relieved_ = std::exchange(on_duty_, 0);
  if (gain_ < kLeastGain) rest_ = kRestingReviews;
}

size_t WorkerCount::start(const NodeLoad& load) {
  const size_t relieved = std::exchange(relieved_, 0);
  if (rest_ > 0) --rest_;
  if (rest_ > 0) return 0;
  const bool is_full = load.deciding + load.carrying > kFullLoop && load.carrying > kWorthAWorker;
  if (!is_full || load.spare_cores < (relieved > 0 ? 0 : 1)) return 0;
  stint_ = relieved > 0 ? std::min(2 * stint_, kLongestStint) : kShortestStint;
  served_ = 0;
  before_ = load.progress;
  during_ = 0;
  return std::max<size_t>(relieved, 1);
}

size_t WorkerCount::adjust(const NodeLoad& load) const {
  const auto workers = static_cast<double>(on_duty_);
  const double least = on_duty_ == 1 ? kWorthAWorker : kComfortable * (workers - 1);
  if (load.carrying < least || load.spare_cores < 0) return on_duty_ - 1;
  const bool grows = load.carrying > kFullWorker * workers && load.spare_cores >= 1;
  return std::min(on_duty_ + (grows ? 1 : 0), kMost);
}

}  // namespace pagelend
