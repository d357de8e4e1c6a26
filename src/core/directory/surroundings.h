#pragma once

#include "core/directory/layout.h"
#include "core/directory/report.h"
#include "core/owner/refill.h"

namespace pagelend {

/// What all of the directory's parts on one node use.
struct Surroundings {
  Borrowing& borrowing;
  Refill& refill;
  /// The live nodes, as `homes_of` needs them. They may change between events.
  const std::vector<Peer>& members;
  Duration epoch;
  DirectoryCounters counters;
  /// Runs that readers on this node keep in its own memory.
  size_t kept_runs = 0;

  Context& context() const { return borrowing.context; }
  Time now() const { return borrowing.context.now(); }
  std::array<Peer, 2> homes(const ShardId& shard) const { return homes_of(shard, members); }
  /// The home that a reader turns to.
  Peer home(const ShardId& shard) const {
    const auto [first, second] = homes(shard);
    return borrowing.links.health(first) == Health::lost ? second : first;
  }
};

}  // namespace pagelend
