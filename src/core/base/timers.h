#pragma once

#include <functional>
#include <map>

#include "core/base/types.h"

namespace pagelend {

class Timer;

/// A node's clock and its deadlines. The driver, which is the daemon's loop or the simulator,
/// hands in the time and asks for the next deadline. One thread only, like all of the core.
class Timers {
 public:
  Timers() = default;
  Timers(const Timers&) = delete;
  Timers& operator=(const Timers&) = delete;

  Time now() const { return now_; }
  Time next_deadline() const { return queue_.empty() ? kNever : queue_.begin()->first; }

  /// Moves the clock forward and fires nothing. Call it before handing in events.
  void set_time(Time now) { now_ = std::max(now_, now); }
  /// The same, for time that went into work and not into waiting.
  void work_until(Time now) {
    worked_ += std::max(now_, now) - now_;
    set_time(now);
  }
  Duration worked() const { return worked_; }

  /// Fires every timer that is due, in order, those that they start included. Call it after each
  /// batch of events.
  void fire_due();

 private:
  friend class Timer;
  using Queue = std::multimap<Time, Timer*>;

  Time now_{};
  Duration worked_{};
  Queue queue_;
};

/// One deadline with its action. Destroying the timer cancels it.
class Timer {
 public:
  Timer(Timers& timers, std::function<void()> action)
      : timers_(timers), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Replaces the deadline.
  void start_at(Time deadline);
  void start_in(Duration delay) { start_at(timers_.now() + delay); }

  /// Brings the deadline forward, or sets it if there is none.
  void no_later_than(Time deadline);

  /// Fires at the end of the present batch of events. This is how work is gathered into batches.
  void soon() { no_later_than(timers_.now()); }

  /// Fires after the next batch of events. This is how long work lets others in between its slices,
  /// so it replaces a `soon` that the last slice has caused.
  void next_turn() { start_in(1ns); }

  void cancel();
  bool running() const { return running_; }

 private:
  friend class Timers;

  Timers& timers_;
  std::function<void()> action_;
  Timers::Queue::iterator place_;
  /// Its entry while that is out of the queue. Keeping it saves an allocation for each start.
  Timers::Queue::node_type entry_;
  bool running_ = false;
};

}  // namespace pagelend
