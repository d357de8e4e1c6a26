#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "core/base/types.h"
#include "os/crowding.h"
#include "os/worker_count.h"

namespace pagelend {

/// Threads that take system calls off a full loop: sending, installing pages and waking threads.
/// Waking a worker would cost as much as such a call, so those on duty poll, and so does the loop.
/// An idle node has none. All methods are for the loop's thread.
class WorkerPool {
 public:
  /// One kind of task, usually around a WorkRing.
  class Queue {
   public:
    virtual ~Queue() = default;
    /// Whether `run_one` is worth a try. Any thread may ask.
    virtual bool has_work() const = 0;
    /// Runs a task on the calling thread, which may be any. False if none could be run.
    virtual bool run_one() = 0;
    /// Takes in the results, on the loop's thread. False once no task is left.
    virtual bool collect() = 0;
  };

  explicit WorkerPool(Crowding& crowding) : crowding_(crowding) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { stop(); }

  /// These two wait for the tasks that are running.
  void add(Queue& queue);
  void remove(Queue& queue);

  /// Tasks are worth queueing only while this is true.
  bool on_duty() const { return on_duty_.load(std::memory_order_relaxed) > 0; }
  /// Does at once what a worker could have done, and counts it as a reason for one.
  template <class Work>
  void carry(Work work) {
    const Time began = std::chrono::steady_clock::now();
    work();
    carried_by_loop_ += std::chrono::steady_clock::now() - began;
  }

  /// Counts work done, whoever does it. This tells whether workers pay.
  void progressed(size_t bytes) { progress_ += bytes; }

  /// Collects all queues' results. While that is true, the loop must not sleep.
  bool collect();
  /// Runs a task that no worker has taken, for a loop that has nothing else to do.
  void help();
  /// Ends a turn of the loop, which was at work for `busy` of it.
  void review(Time now, Duration busy);

  /// For tests: keeps this many on duty whatever the load. With `stalled`, they take no task.
  void fix_size(size_t workers, bool stalled = false);

 private:
  struct alignas(64) Worker {
    std::atomic<int64_t> carried_ns = 0;
    std::jthread thread;
  };

  void resize(size_t workers);
  void stop();
  /// The time that the task took, if there was one.
  Duration run_any(size_t first);
  void work(size_t number, const std::stop_token& stop);

  Crowding& crowding_;
  WorkerCount count_;
  Time reviewed_{};
  Duration busy_{};
  Duration carried_by_loop_{};
  size_t progress_ = 0;
  bool is_fixed_ = false;
  bool is_stalled_ = false;
  std::array<Worker, WorkerCount::kMost> workers_;
  /// It changes only while no worker exists.
  std::vector<Queue*> queues_;
  /// Workers with a lower number poll, and the others sleep.
  std::atomic<uint32_t> on_duty_ = 0;
};

}  // namespace pagelend
