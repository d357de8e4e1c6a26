#include "core/memory/sleep.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kQuietBetweenFaults = 125ms;
/// A job that waits for something often looks for it now and then.
constexpr int kQuietPartOfCore = 50;
constexpr size_t kPartKept = 16;
constexpr int kMostEpochs = 1024;
/// A thread of the job's own does part of that.
constexpr Duration kToEvictPage = 100us;
/// A miss of the processor's caches. A job keeps the pages that it may have used in its time.
constexpr Duration kToTouchPage = 50ns;
/// Its agent wakes now and then, even if the program never does.
constexpr int kAgentsPartOfCore = 2500;

}  // namespace

void Sleep::review(Time now, Duration epoch, bool may_sleep, size_t pages) {
  if (now - reviewed_ < epoch / 2) return;
  const Duration passed = now - std::exchange(reviewed_, now);
  const bool has_faults = std::exchange(faults_, 0) > passed / kQuietBetweenFaults;
  const int64_t evictions = std::exchange(evictions_, 0);
  // It has missed its pages as soon as they went, so it uses them with hardly any CPU time.
  if (asleep() && has_faults && was_giving_) epochs_ = std::min(4 * epochs_, kMostEpochs);
  const bool was_giving = std::exchange(was_giving_, asleep() && evictions > 0);
  const auto before = std::exchange(worked_, may_sleep && !has_faults ? worked() : std::nullopt);
  const Duration most = passed / kQuietPartOfCore + evictions * kToEvictPage;
  if (!before || !worked_ || *worked_ - *before > most) {
    wake(pages);
  } else if (evictions == 0 && !was_giving) {
    const Duration own = *worked_ - *before - passed / kAgentsPartOfCore;
    lately_ = {std::max<Duration>(own, 0ms), lately_.front()};
  }
  // So a wrong guess costs no more than the wait for it did.
  const auto given = static_cast<size_t>((now - awake_at_) / kToReadPage);
  const auto touched = static_cast<size_t>(std::ranges::max(lately_) / kToTouchPage);
  keeps_ = now - awake_at_ < epochs_ * epoch
               ? SIZE_MAX
               : std::max({had_ - std::min(had_, given), had_ / kPartKept, touched});
}

}  // namespace pagelend
