#pragma once

#include <list>
#include <map>

#include "core/base/lifetime.h"
#include "sim/paging/task.h"
#include "sim/world/world.h"

namespace pagelend::sim {

/// How unevenly a machine runs its threads.
struct Pace {
  /// The time until a thread, the daemon's included, takes its next step.
  Duration draw(Random& random) const;

  /// The probability that a thread loses its core between two steps.
  double preempted = 0;
  /// The probability that it does so just before it queues an event.
  double late_events = 0;
  /// The probability that threads take steps in the middle of one of the daemon's turns.
  double overlaps = 0;
  /// The probability that a shard loses its core for long, at each of its calls.
  double stalled_shards = 0;
};

/// The threads of one simulated process. They run one at a time, from one `co_await` to the next.
/// They never call the daemon's code, so its calls to the kernel may let them run.
class Threads {
 public:
  /// What a thread awaits in order to block. `blocked` must see to it that it is made ready.
  template <class Blocked>
  struct Block : std::suspend_always {
    explicit Block(Blocked blocked) : blocked(blocked) {}
    void await_suspend(std::coroutine_handle<> thread) { blocked(thread); }
    Blocked blocked;
  };

  Threads(World& world, Pace pace) : world_(world), pace_(pace) {}

  void start(Task task) { make_ready(tasks_.emplace_back(std::move(task)).handle()); }
  void make_ready(std::coroutine_handle<> thread);

  /// Lets others run.
  auto yield() {
    return Block([this](std::coroutine_handle<> thread) { make_ready(thread); });
  }
  /// The thread does not go on within the daemon's present turn, however short the time is.
  auto sleep(Duration time) {
    return Block([this, time](std::coroutine_handle<> thread) {
      world_.scheduler.in(time, lifetime_.guard([this, thread] { make_ready(thread); }));
    });
  }

  /// Perhaps lets ready threads take a few steps now, as other cores would.
  void overlap();

  void set_stopped(bool stopped);
  bool is_stopped() const { return stopped_; }
  /// No thread runs again. None of them may be the caller.
  void kill();

 private:
  void schedule(uint64_t ticket);
  void run(uint64_t ticket);

  World& world_;
  Pace pace_;
  std::list<Task> tasks_;
  std::map<uint64_t, std::coroutine_handle<>> ready_;
  uint64_t tickets_ = 0;
  bool stopped_ = false;
  bool killed_ = false;
  Lifetime lifetime_;
};

/// A condition variable.
class Signal {
 public:
  explicit Signal(Threads& threads) : threads_(threads) {}

  auto wait() {
    return Threads::Block([this](std::coroutine_handle<> thread) { waiting_.push_back(thread); });
  }
  void notify() {
    for (const std::coroutine_handle<> thread : std::exchange(waiting_, {})) {
      threads_.make_ready(thread);
    }
  }

 private:
  Threads& threads_;
  std::vector<std::coroutine_handle<>> waiting_;
};

/// A mutex that is fair, so that only the code under test can starve a thread.
class Mutex {
 public:
  explicit Mutex(Threads& threads) : unlocked_(threads) {}

  Task lock() {
    for (const uint64_t ticket = tickets_++; serving_ != ticket;) co_await unlocked_.wait();
  }
  void unlock() {
    ++serving_;
    unlocked_.notify();
  }

 private:
  Signal unlocked_;
  uint64_t tickets_ = 0;
  uint64_t serving_ = 0;
};

}  // namespace pagelend::sim
