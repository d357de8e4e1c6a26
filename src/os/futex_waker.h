#pragma once

#include "os/work_ring.h"
#include "os/worker_pool.h"

namespace pagelend {

/// Wakes the threads that sleep on a word of shared memory, through a worker if one is on duty.
class FutexWaker final : WorkerPool::Queue {
 public:
  explicit FutexWaker(WorkerPool& workers) : workers_(workers) { workers_.add(*this); }
  FutexWaker(const FutexWaker&) = delete;
  FutexWaker& operator=(const FutexWaker&) = delete;
  ~FutexWaker() override { workers_.remove(*this); }

  /// The word is never read. If it is unmapped meanwhile, its sleepers stay asleep until their
  /// timeout, and whoever sleeps at that address instead is woken needlessly.
  void wake(const std::atomic<uint32_t>* word);

 private:
  struct Task {
    const void* word = nullptr;
  };

  bool has_work() const override { return ring_.has_waiting(); }
  bool run_one() override;
  bool collect() override;

  WorkerPool& workers_;
  WorkRing<Task, 64> ring_;
};

}  // namespace pagelend
