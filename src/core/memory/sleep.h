#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "core/base/types.h"

namespace pagelend {

/// What a hard disk takes for a page, in bulk.
inline constexpr Duration kToReadPage = 40us;
/// A shorter pause is no sleep.
inline constexpr int kLeastEpochsAsleep = 4;

/// Whether a job has stopped using its resident pages. The node sees its faults but not its hits,
/// so only its time tells a job that sleeps from one that has all that it needs.
class Sleep {
 public:
  /// The time that the job has computed or waited for pages. Without it, the job is awake.
  std::function<std::optional<Duration>()> worked;

  void count_fault() { ++faults_; }
  void count_eviction() {
    ++evictions_;
    was_giving_ |= asleep() && faults_ == 0;
  }

  /// Call it about once an epoch, with the pages that the job has.
  void review(Time now, Duration epoch, bool may_sleep, size_t pages) {
    if (now - reviewed_ < epoch / 2) return;
    const Duration passed = now - std::exchange(reviewed_, now);
    const bool has_faults = std::exchange(faults_, 0) > passed / kQuietBetweenFaults;
    // It has missed its pages as soon as they went, so it uses them with hardly any CPU time.
    if (asleep() && has_faults && was_giving_) epochs_ = std::min(4 * epochs_, kMostEpochs);
    was_giving_ = asleep() && evictions_ > 0;
    const auto before = std::exchange(worked_, may_sleep && !has_faults ? worked() : std::nullopt);
    const Duration most = passed / kQuietPartOfCore + std::exchange(evictions_, 0) * kToEvictPage;
    if (!before || !worked_ || *worked_ - *before > most) wake(pages);
    // So a wrong guess costs no more than the wait for it did.
    const auto given = static_cast<size_t>((now - awake_at_) / kToReadPage);
    keeps_ = now - awake_at_ < epochs_ * epoch
                 ? SIZE_MAX
                 : std::max(had_ - std::min(had_, given), had_ / kPartKept);
  }

  /// It counts as awake at the last review.
  void wake(size_t pages) {
    awake_at_ = reviewed_;
    had_ = pages;
    keeps_ = SIZE_MAX;
  }

  /// Whether it sleeps, or will if it goes on like this.
  bool is_quiet() const { return awake_at_ < reviewed_; }
  bool asleep() const { return keeps_ != SIZE_MAX; }
  /// The pages to which the job still has a claim.
  size_t keeps() const { return keeps_; }

 private:
  static constexpr Duration kQuietBetweenFaults = 125ms;
  /// A job that waits for something often looks for it now and then.
  static constexpr int kQuietPartOfCore = 50;
  static constexpr size_t kPartKept = 16;
  static constexpr int kMostEpochs = 1024;
  /// A thread of the job's own does part of that.
  static constexpr Duration kToEvictPage = 100us;

  Time reviewed_{};
  Time awake_at_{};
  std::optional<Duration> worked_;
  int64_t faults_ = 0;
  int64_t evictions_ = 0;
  /// Whether it lost pages in its sleep, just before its next fault.
  bool was_giving_ = false;
  /// A shorter pause of this job is no sleep.
  int epochs_ = kLeastEpochsAsleep;
  size_t had_ = 0;
  size_t keeps_ = SIZE_MAX;
};

}  // namespace pagelend
