#pragma once

// All the memory that the loop and a process's shards both use.

#include <variant>

#include "heap/shards/credit.h"
#include "heap/shards/lane.h"
#include "heap/shards/offers.h"
#include "heap/shards/rest.h"
#include "heap/shards/ring.h"
#include "store/published_patches.h"

namespace pagelend::pager {

/// A shard is serving this fault. It is for the predictors.
struct PageMissed {
  Fault fault;
  bool was_under_way = false;
  /// The page is to arrive writable.
  bool is_written = false;
};
/// The loop must serve this fault.
struct FaultHandedBack {
  Fault fault;
};
/// A claim has ended, or a page that the loop has ordered will not come.
struct PageEnded {
  enum class End : uint8_t {
    /// Nothing was installed. The loop loads it if it has ordered it.
    declined,
    /// These are committed still. The process has a part of the page, or all. Of an image's page
    /// that is incomplete it may have nothing.
    incomplete,
    clean,
    dirty,
  };

  uintptr_t address = 0;
  End end = End::declined;
  /// A page of credit has been taken for it. Otherwise the loop had ordered it, or its image had
  /// it.
  bool is_on_credit = false;
  bool is_patched = false;
  /// Its watch is the next in their ring.
  bool is_watched = false;
  /// They have been woken if it has come, and the first had waited this long.
  uint16_t waiters = 0;
  Duration wait{};
  /// What the page's set is to hear. A page that has come without this was in its image, or
  /// a patch alone.
  std::optional<ShardFetch> fetch;
};
using ShardNews = std::variant<PageMissed, FaultHandedBack, PageEnded>;

/// Of one shard.
struct ShardDesk {
  /// From the loop: the addresses of pages that it has ordered.
  Ring<uintptr_t, 2048> orders;
  /// To the loop. None is dropped: a shard takes on work only if there is room for all that it may
  /// then have to tell.
  Ring<ShardNews, 1024> news;
  /// A page that finds no room here leaves whole if it is written.
  Ring<PageWatch, 128> watches;
  Rest rest;
  /// One of its lanes has an event. It rests meanwhile.
  std::atomic<bool> has_event = false;
  /// While it does not rest, it makes a step at least every kHeartbeat.
  std::atomic<Time> stepped_at{};
  static constexpr Duration kHeartbeat = 4ms;
  /// The time of its steps that did something.
  std::atomic<Duration> worked{};
};

/// Of all shards of one process.
struct ShardCommons {
  /// The page that a lender is to be asked for, or PublishedPatches::kZeros.
  PageIndex base_of(Offers::Offer offer) const {
    return offer.is_patched != 0 ? patches->base_of(offer.index) : offer.index;
  }
  bool can_get(Offers::Offer offer) const {
    const PageIndex base = base_of(offer);
    return base == PublishedPatches::kZeros || offers.source_of(offer).locators->find(base);
  }
  /// The loop starts on this thread's missing pages itself, unless another has taken its place
  /// here.
  std::atomic<pid_t>& place_of(pid_t thread) {
    return loops_threads[static_cast<size_t>(thread) % loops_threads.size()];
  }
  bool is_loops(pid_t thread) { return thread != 0 && place_of(thread) == thread; }

  std::vector<std::shared_ptr<Lane>> lanes;
  Offers offers;
  std::shared_ptr<const PublishedPatches> patches;
  alignas(kCacheLine) Credit credit;

  // The loop says how pages are to arrive.

  /// Of reads, all but one in this many get their pages writable. 1 means none.
  alignas(kCacheLine) std::atomic<uint32_t> clean_period = 1;
  /// One of this many pages of the heap is watched. 0 means none.
  std::atomic<uint32_t> watch_period = 0;
  /// The loop looks for news only now and then, so a miss or an ordered page is to wake it.
  std::atomic<bool> rings_for_misses = true;
  std::array<std::atomic<pid_t>, 512> loops_threads{};
};

}  // namespace pagelend::pager
