#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "core/base/types.h"
#include "os/crowding.h"
#include "os/strain.h"

namespace pagelend {

/// Threads that do all that touches a page's bytes for a busy loop: receiving, decrypting,
/// installing and sending. They also wake jobs' threads. The loop calls the first when it is
/// strained, and each that is full calls another. An idle node has none. All methods are for the
/// loop's thread.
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

  /// Waking another thread costs as much as two pages do. So while tasks flow that nobody waits
  /// for, the loop and the first worker look for each other's work at this interval.
  static constexpr Duration kNap = 60us;

  explicit WorkerPool(Crowding& crowding);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { stop(); }

  /// These two wait for the tasks that are running.
  void add(Queue& queue);
  void remove(Queue& queue);

  /// Whether to queue a task that takes about `cost`. If not, the caller does it at once. One that
  /// is `awaited` by some thread goes only to workers that have spare cores to poll on.
  bool takes(Duration cost, bool awaited);
  /// Whether the loop is coming round at least once a nap.
  bool on_duty() const { return duty_.load(std::memory_order_relaxed) != Duty::off; }

  /// Collects all queues' results, after running the tasks itself if no worker looks after them.
  /// False once no task is left.
  bool tend(Time now);
  /// Until the next `tend`.
  Duration longest_sleep() const;

  /// Keeps this many on duty whatever the load. With `stalled`, for tests, they take no task.
  void fix_size(size_t workers, bool stalled = false);

 private:
  static constexpr size_t kMost = 6;
  static constexpr size_t kCacheLine = 64;

  enum class Duty : uint8_t { off, napping, polling };
  struct alignas(kCacheLine) Worker {
    std::atomic<uint32_t> called = 0;
    /// When it last looked for a task.
    std::atomic<Time> seen{};
    std::jthread thread;
  };

  void review(Time now);
  bool is_attended(Time now) const;
  void hire();
  void call(size_t number);
  void stop();
  bool run_any(size_t first);
  void work(size_t number, const std::stop_token& stop);
  void serve(size_t number, const std::stop_token& stop);

  Crowding& crowding_;
  size_t most_;
  Strain unawaited_;
  Strain awaited_;
  bool is_unfinished_ = false;
  bool is_fixed_ = false;
  std::array<Worker, kMost> workers_;
  /// It changes only while no worker exists.
  alignas(kCacheLine) std::vector<Queue*> queues_;
  std::atomic<Duty> duty_ = Duty::off;
  std::atomic<size_t> hired_ = 0;
  /// Workers with a lower number stay for as long as the duty lasts.
  size_t regulars_ = 1;
};

}  // namespace pagelend
