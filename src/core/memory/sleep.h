#pragma once

#include <array>
#include <functional>
#include <optional>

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
  void review(Time now, Duration epoch, bool may_sleep, size_t pages);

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
  Time reviewed_{};
  Time awake_at_{};
  std::optional<Duration> worked_;
  /// What it has worked in its last two quiet epochs without evictions.
  std::array<Duration, 2> lately_{};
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
