#pragma once

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/types.h"
#include "os/crowding.h"
#include "os/strain.h"
#include "os/work_ring.h"

namespace pagelend {

/// Threads that do all that touches a page's bytes for a busy loop: receiving, decrypting,
/// installing and sending. They also wake jobs' threads. As many are on duty as the work needs, and
/// an idle node has none. All methods are for the loop's thread.
class WorkerPool {
 public:
  /// One kind of task, usually around a WorkRing.
  class Queue {
   public:
    virtual ~Queue() = default;
    /// Whether `run_one` is worth a try. Any thread may ask.
    virtual bool has_work() const = 0;
    /// Whether enough threads are at it already.
    virtual bool is_staffed() const { return false; }
    /// Runs a task on the calling thread, which may be any. False if none could be run.
    virtual bool run_one() = 0;
    /// Takes in the results, on the loop's thread. False once no task is left.
    virtual bool collect() = 0;
  };

  /// What a call takes that rouses a sleeping core, in a virtual machine.
  static constexpr Duration kCostOfWaking = 9us;
  /// So the loop and its workers never wake each other while they are on duty. They look for each
  /// other's work at this interval, or without a pause if threads wait and cores are spare.
  static constexpr Duration kNap = 60us;

  explicit WorkerPool(Crowding& crowding);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { stop(); }

  /// These two wait for the tasks that are running.
  void add(Queue& queue);
  void remove(Queue& queue);

  /// Whether to queue a task that takes about `cost`. If not, the caller does it at once. It is
  /// `awaited` if some thread stands still until it is done.
  bool takes(Duration cost, bool awaited);
  /// Whether the loop is coming round at least once a nap.
  bool on_duty() const { return duty_.load(std::memory_order_relaxed) != Duty::off; }

  /// Collects all queues' results, after running the tasks itself if no worker looks after them.
  /// False once no task is left.
  bool tend(Time now);
  /// Until the next `tend`.
  Duration longest_sleep() const;

  /// How many tasks workers have run.
  uint64_t tasks() const;

  /// Keeps this many on duty whatever the load. With `stalled`, for tests, they take no task.
  void fix_size(size_t workers, bool stalled = false);

 private:
  static constexpr size_t kMost = 6;

  enum class Duty : uint8_t { off, napping, polling };
  struct alignas(kCacheLine) Worker {
    /// When it last looked for a task.
    std::atomic<Time> seen{};
    std::atomic<Duration> worked{};
    std::atomic<uint64_t> tasks = 0;
    std::jthread thread;
  };

  void review(Time now);
  size_t workers_needed(Time now);
  bool is_attended(Time now);
  void call(size_t workers);
  void stop();
  /// One that stands in for stalled workers leaves nothing to them.
  bool run_any(size_t first, bool stands_in);
  void work(size_t number, const std::stop_token& stop);
  void take_turn(Worker& worker, size_t turn);

  Crowding& crowding_;
  size_t most_;
  Strain all_;
  Strain awaited_;
  /// Workers' time on tasks, when that was last added up.
  Duration worked_{};
  Time counted_{};
  Time attended_until_{};
  bool is_unfinished_ = false;
  std::optional<size_t> fixed_size_;
  std::array<Worker, kMost> workers_;
  /// It changes only while no worker exists.
  alignas(kCacheLine) std::vector<Queue*> queues_;
  std::atomic<Duty> duty_ = Duty::off;
  /// Workers with a lower number are on duty.
  std::atomic<uint32_t> called_ = 0;
};

}  // namespace pagelend
