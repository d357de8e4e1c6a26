#pragma once

#include <list>
#include <map>

#include "core/base/lifetime.h"
#include "os/event_loop.h"
#include "os/workers.h"
#include "seal/matched_pages.h"

namespace pagelend {

/// Checks pages against their seals on other threads: a long read takes a millisecond to hash.
/// Destroy it before the node's Memory. Pending checks are then never answered.
class Checker {
 public:
  using Done = std::function<void(std::vector<PageRead>, std::vector<Seal::Verdict>)>;

  Checker(EventLoop& loop, size_t memory_pages)
      : loop_(loop),
        matched_(2 * memory_pages),
        start_all_(loop.timers(), [this] { start_all(); }) {}

  /// Calls `done` once on the loop's thread, perhaps before returning. Short reads of one batch of
  /// events are checked together, unless their pages have matched before.
  void check(std::shared_ptr<const Seal> seal, std::vector<PageRead> pages, Done done);

 private:
  /// Its frames never leave the loop's thread; only their bytes do.
  struct Task {
    std::shared_ptr<const Seal> seal;
    std::vector<PageRead> pages;
    Done done;
    std::vector<Seal::Verdict> verdicts;
  };
  struct Batch {
    std::vector<Task> tasks;
    size_t pages = 0;
  };

  void finish(Task& task);
  void start_all();
  void start(dev_t device);

  EventLoop& loop_;
  MatchedPages matched_;
  Timer start_all_;
  std::map<dev_t, Batch> gathering_;
  std::list<Batch> running_;
  Lifetime lifetime_;
  /// For each of the daemon's mounts that has seals, since a file server may hang.
  std::map<dev_t, Workers> workers_;
};

}  // namespace pagelend
