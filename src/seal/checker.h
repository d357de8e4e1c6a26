#pragma once

#include <list>
#include <map>

#include "core/base/lifetime.h"
#include "os/event_loop.h"
#include "seal/seal.h"
#include "store/workers.h"

namespace pagelend {

/// Checks pages against their seals on other threads: a long read takes a millisecond to hash.
/// Destroy it before the node's Memory. Pending checks are then never answered.
class Checker {
 public:
  using Done = std::function<void(std::vector<PageRead>, std::vector<Seal::Verdict>)>;

  explicit Checker(EventLoop& loop) : loop_(loop) {}

  /// Calls `done` once, later, on the loop's thread.
  void check(std::shared_ptr<const Seal> seal, std::vector<PageRead> pages, Done done) {
    const auto task =
        tasks_.insert(tasks_.end(), {std::move(seal), std::move(pages), std::move(done)});
    const auto finish = lifetime_.guard([this, task] {
      Task finished = std::move(*task);
      tasks_.erase(task);
      finished.done(std::move(finished.pages), std::move(finished.verdicts));
    });
    Workers& workers = workers_.try_emplace(task->seal->device(), kThreads).first->second;
    workers.run([this, &each = *task, finish] {
      each.verdicts = each.seal->check(each.pages);
      loop_.post(finish);
    });
  }

 private:
  static constexpr size_t kThreads = 4;

  /// Its frames never leave the loop's thread; only their bytes do.
  struct Task {
    std::shared_ptr<const Seal> seal;
    std::vector<PageRead> pages;
    Done done;
    std::vector<Seal::Verdict> verdicts;
  };

  EventLoop& loop_;
  std::list<Task> tasks_;
  Lifetime lifetime_;
  /// For each of the daemon's mounts that has seals, since a file server may hang.
  std::map<dev_t, Workers> workers_;
};

}  // namespace pagelend
