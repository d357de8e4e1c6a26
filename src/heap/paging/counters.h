#pragma once

#include <array>

#include "core/base/types.h"

namespace pagelend {

/// Waits, counted in buckets that are about 3% wide.
class WaitHistogram {
 public:
  static constexpr size_t kBuckets = 768;

  void add(Duration wait);

  uint64_t count() const { return count_; }
  Duration sum() const { return sum_; }
  Duration max() const { return max_; }
  /// No less than the wait that this fraction of all waits did not pass. Zero if there are none.
  Duration quantile(double fraction) const;
  /// The waits in the buckets that end by `limit`.
  uint64_t count_within(Duration limit) const;

  const std::array<uint64_t, kBuckets>& buckets() const { return buckets_; }
  /// Every wait in the bucket is shorter.
  static Duration end_of(size_t bucket);

 private:
  std::array<uint64_t, kBuckets> buckets_{};
  uint64_t count_ = 0;
  Duration sum_{};
  Duration max_{};
};

/// A lender would have been several times quicker than a disk that takes this long.
inline constexpr Duration kSlowRead = 1ms;

/// Kept for each job, and for the node since it started.
struct PagingCounters {
  /// Pages that were not resident, by where they came from, whether a fault or read-ahead asked for
  /// them. First touches are local.
  uint64_t local = 0;
  uint64_t remote = 0;
  uint64_t disk = 0;
  /// Those of them that were fetched before a fault asked.
  uint64_t prefetched = 0;
  /// Those that a shard has installed.
  uint64_t by_shards = 0;
  /// Those from a lender or the disk that had never been resident: no memory would have saved them.
  uint64_t first_reads = 0;
  /// Those from a quick disk that lenders could have held instead.
  uint64_t borrowable = 0;
  /// Faults on first writes to clean pages.
  uint64_t write_faults = 0;

  /// Lines that came from lenders. They count in `remote` too.
  uint64_t lines = 0;
  uint64_t lines_by_thread = 0;
  uint64_t lines_awaited = 0;
  uint64_t patched_loads = 0;

  uint64_t evicted_clean = 0;
  uint64_t evicted_dirty = 0;
  /// Dirty pages that held only zeros, and were not written.
  uint64_t evicted_zero = 0;

  /// Of faults that waited for a lender or the disk.
  WaitHistogram waits;
  /// Of faults that went to the disk, until their read was handed to it.
  WaitHistogram waits_before_disk;
  /// The sum of those `waits` that were for slow reads of pages that had been resident.
  Duration slow_reads{};
  /// Of faults that waited for a page that the node had, or for room for a new one.
  Duration local_waits{};

  Duration all_waits() const { return waits.sum() + local_waits; }
};

struct PagerCounters {
  PagingCounters paging;
  uint64_t jobs_running = 0;
  uint64_t jobs_started = 0;
  /// Jobs that the node had to end.
  uint64_t jobs_failed = 0;
  /// What jobs' reads of indexes, and mounts, have got from the node.
  uint64_t index_read_bytes = 0;
};

}  // namespace pagelend
