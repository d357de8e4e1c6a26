#pragma once

#include "core/directory/backlog.h"
#include "core/directory/homes.h"
#include "core/directory/report.h"
#include "core/directory/shard.h"

namespace pagelend {

/// This node's part of the directory: the shards that holders and readers send to it.
class Home {
 public:
  /// Messages about further shards are ignored, and their readers use the disk.
  static constexpr size_t kMaxShards = 65536;

  Home(Context& context, const Homes& homes, DirectoryCounters& counters, Duration epoch);
  void report(SharedSetReports& reports) const;

 private:
  Shard* shard(const ShardId& id);
  bool is_first_home(const ShardId& id) const;
  void sweep();
  void balance(const ShardId& id);

  Context& context_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Duration epoch_;
  std::map<ShardId, Shard> shards_;
  /// Sweeps come twice an epoch, and every other one balances.
  bool balancing_ = false;
  Backlog balances_;
  Timer sweep_;
};

}  // namespace pagelend
