#pragma once

#include <functional>

#include "os/work_ring.h"
#include "os/worker_pool.h"

namespace pagelend {

/// Makes the calls that wake other threads, through a worker if one is on duty. Rousing a sleeping
/// core costs the caller as much as several pages do.
class Waker final : WorkerPool::Queue {
 public:
  explicit Waker(WorkerPool& workers) : workers_(workers) { workers_.add(*this); }
  Waker(const Waker&) = delete;
  Waker& operator=(const Waker&) = delete;
  ~Waker() override { workers_.remove(*this); }

  /// `call` runs now or soon, on any thread and in any order, so it must own what it uses. It is
  /// destroyed on the loop's thread.
  void run(std::function<void()> call);
  /// Wakes the threads that sleep on a word of shared memory. The word is never read. If it is
  /// unmapped meanwhile, its sleepers stay asleep until their timeout, and whoever sleeps at that
  /// address instead is woken needlessly.
  void wake(const std::atomic<uint32_t>* word);

 private:
  struct Task {
    std::function<void()> call;
  };

  bool has_work() const override { return ring_.has_waiting(); }
  bool run_one() override;
  bool collect() override;

  WorkerPool& workers_;
  WorkRing<Task, 128> ring_;
};

}  // namespace pagelend
