#pragma once

// A shard takes a fault of one process from start to end: it reads the fault or a hint, asks a
// lender, decrypts, installs and wakes. The node's loop keeps everything rare, and hears from its
// shards in batches. This folder has what the two share. The daemon runs no shard yet.
// journal/shard-interfaces.md has the reasons, and src/sim/shards the fakes.

#include <variant>

#include "core/owner/shard_link.h"
#include "heap/shards/credit.h"
#include "heap/shards/lane.h"
#include "heap/shards/rest.h"
#include "heap/shards/ring.h"
#include "heap/shards/shard_pages.h"

namespace pagelend::pager {

/// From the loop: a page that a scout or a stream has foreseen, in one of the shard's lanes.
struct PageHint {
  uintptr_t address = 0;
};

/// The page is in the process, and one page of the shard's credit has paid for it.
struct PageArrived {
  uint64_t key = 0;
  bool is_writable = false;
  bool was_awaited = false;
  Duration round_trip{};
};
/// The loop must serve this fault. The shard has no claim on its page, and has spent no credit.
struct FaultHandedBack {
  Fault fault;
};
/// A change of mappings that the shard has read. It rests until the loop has applied it.
struct EventRead {
  size_t lane = 0;
  KernelMessage event;
};
using ShardNews = std::variant<PageArrived, FaultHandedBack, EventRead>;

/// All the memory that one shard and the loop both change, apart from the pages' own states.
struct ShardDesk {
  /// From the loop. A hint that does not fit is dropped.
  Ring<PageHint, 1024> hints;
  /// To the loop. No news is dropped: a shard reads a message or takes a hint only if there is room
  /// for all that it may then have to tell.
  Ring<ShardNews, 1024> news;
  Credit credit;
  Rest rest;
};

/// What a shard works with. All of it outlives the shard.
struct ShardParts {
  ShardDesk& desk;
  std::span<Lane* const> lanes;
  ShardPages& pages;
  ShardLink& link;
};

/// A state machine that does no I/O but through its ShardParts, and takes no lock that another
/// shard takes. A thread of the daemon drives it, or the simulator, one step at a time.
class Shard {
 public:
  struct Stepped {
    /// The loop has news, or waits to hear that the shard now rests.
    bool must_wake_loop = false;
    /// Until then it needs a step only if a lane, the link or the hints have something, or the loop
    /// has resumed it.
    Time idle_until = kNever;
  };

  virtual ~Shard() = default;
  /// Does a bounded batch of work, between Rest::begin and Rest::end.
  virtual Stepped step(Time now) = 0;
};

}  // namespace pagelend::pager
