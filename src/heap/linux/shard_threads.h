#pragma once

#include <list>

#include "core/base/lifetime.h"
#include "core/memory/resident_set.h"
#include "heap/shards/shard_host.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// The threads of all of a node's shards. One may wait for its process's mapping lock for ever, so
/// the loop never waits for any. All methods are for the loop's thread.
class ShardThreads {
 public:
  using OpenLink = std::function<std::unique_ptr<ShardLink>()>;

  /// With `is_forced`, as in ShardHost, they may take more of a small node.
  ShardThreads(EventLoop& loop, Memory& memory, ResidentSet& resident, bool is_forced,
               OpenLink open_link);
  ShardThreads(const ShardThreads&) = delete;
  ShardThreads& operator=(const ShardThreads&) = delete;
  ~ShardThreads();

  /// As in ShardHost. The thread gets this name.
  std::unique_ptr<ShardDriver> hire(const std::string& name, std::shared_ptr<ShardCommons> commons,
                                    std::function<void()> rung);

 private:
  class Thread;
  class Driver;

  void answer_bell();
  /// False until room has been made for one more.
  bool charge_next();
  void release_beyond(size_t threads);

  EventLoop& loop_;
  Memory& memory_;
  ResidentSet& resident_;
  size_t most_threads_;
  size_t charged_pages_ = 0;
  size_t asked_pages_ = 0;
  OpenLink open_link_;
  /// These two come with the first thread.
  std::shared_ptr<const Fd> bell_;
  std::optional<Watch> watch_;
  std::list<std::unique_ptr<Thread>> threads_;
  Timer release_spare_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
