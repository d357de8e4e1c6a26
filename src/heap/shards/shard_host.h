#pragma once

#include "heap/shards/shard.h"

namespace pagelend::pager {

/// Makes a shard's steps: a thread of the daemon, or a fake. Only the loop calls it. Destroying it
/// does not wait for the last step, and the shard is destroyed on the loop's thread after that.
class ShardDriver {
 public:
  virtual ~ShardDriver() = default;
  /// Has another step begin, soon.
  virtual void kick() = 0;
  virtual Shard& shard() = 0;
};

/// Where one process gets its shards.
struct ShardHost {
  /// Gives a further shard, or null if the node can spare none yet. `rung` is called on the loop
  /// after a step that must ring, for as long as the result exists.
  std::function<std::unique_ptr<ShardDriver>(std::shared_ptr<ShardCommons> commons,
                                             std::function<void()> rung)>
      hire;
  /// Shards are to serve whatever the load is, so that tests reach them.
  bool is_forced = false;
};

}  // namespace pagelend::pager
