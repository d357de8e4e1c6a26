#pragma once

#include <algorithm>
#include <bit>

#include "core/base/types.h"

namespace pagelend {

/// The sizes that trade memory for speed, in pages. All follow from one number: a node's memory
/// (Memory::tuning), or the most that a job may have (Quota::tuning). A constant that does not
/// grow with the machine stands beside its code instead.
struct Tuning {
  /// A hard disk reads this much in little more time than a page.
  static constexpr PageIndex kLongestTransfer = 128;

  constexpr size_t part(size_t divisor, size_t least = 0, size_t most = SIZE_MAX) const {
    return std::clamp(memory_pages / divisor, least, most);
  }

  size_t memory_pages;

  // Eviction.

  /// Kept free for frames that cannot wait. Jobs never get it.
  size_t reserve = part(128, 0, 1024);
  /// Evicted at a time, with twice as many kept free, while this many go in a second. More costs
  /// misses. Less costs calls, and faults that wait: a batch takes a few milliseconds to leave.
  size_t eviction_batch(double pace) const;
  /// Dirty victims that may wait for the disk. More fills write batches, and leaves jobs less.
  size_t in_transit = part(16, 0, 8192);
  /// What each of two batches may pass through an agent's buffer, which is not charged.
  size_t agent_buffer = part(512, 32);

  // The disk.

  /// One write. Four of them, three under way and one filling, fit in `in_transit`.
  PageIndex write_batch = std::bit_floor(static_cast<PageIndex>(part(64, 1, kLongestTransfer)));
  /// One read that refills lenders. A longer one seeks less, and holds up a fault for longer.
  PageIndex refill_read =
      std::bit_floor(static_cast<PageIndex>(part(64, kRunPages, kLongestTransfer)));
  /// Refill's reads at once. Three keep a hard disk busy, and a fourth waits for the first to end.
  size_t refill_reads = std::clamp<size_t>(memory_pages * 3 / 64 / refill_read, 1, 4);
  /// Neighbours that go to one lender. With more, a lost lender is refilled at the disk's speed,
  /// and with fewer, pages spread more evenly.
  PageIndex extent =
      std::bit_floor(static_cast<PageIndex>(part(256, kRunPages, size_t{32} * kRunPages)));

  // Fetching ahead. Each page of it evicts another, which may have been of more use.

  /// The most that is charged at once, and so the most that one fault is given.
  size_t longest_run = part(256, 1, kRunPages);
  /// How far one stream may be fetched ahead of its reader. Several extents keep several lenders
  /// busy.
  size_t stream_window = std::max(part(24, 1, 512), part(64, 0, 2048));
  /// The same while it has the faults to itself. A shard takes whole stripes, so only a long window
  /// keeps several busy.
  size_t lone_stream_window = part(24, 1, 4096);
  /// What one process's guesses may wait to be charged for. Further ones are dropped.
  size_t queued_prefetch = part(8);
  /// What is charged in advance for one process's shards. The most lasts a millisecond or two.
  size_t shard_credit = part(256, 4, 512);
  /// One process's foreseen pages that are on their way, or wait for memory.
  size_t foreseen_fetches = part(128, 1, 512);
  /// The pages of all scouts that await their use. More would be evicted first, and would cut
  /// the runs of victims short.
  size_t scout_lead = std::max(part(32, 0, 2048), part(64));
  /// All scouts' fetches in flight. Those beyond the window of requests hold up no fault.
  size_t scout_fetches = part(256, 0, 512);

  // Memory that cannot be evicted.

  /// What memory that is left with the kernel leaves free, so that reserving it evicts nothing.
  size_t unreserved = part(32, size_t{4} * kRunPages);
  /// A mapping that it has hardly touched is reserved in blocks of this size. Each costs a fault.
  /// One that is smaller than a huge page is not worth that, so a small job has none.
  size_t reserved_block = memory_pages < 256 * 192 ? 0 : std::bit_floor(part(192, 0, 4096));
  /// Pages that stay in the node compressed, while that pays.
  size_t compressed_pool = part(4);
  /// Patches and sketches, which spare writes of pages that changed little.
  size_t patch_pool = part(8);
};

}  // namespace pagelend
