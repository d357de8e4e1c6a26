#pragma once

#include <list>
#include <optional>

#include "core/base/timers.h"

namespace pagelend {

class SlicedTask;

/// Work that grows with the size of a job, or with its number of processes. It is done in short
/// steps, by turns, and the loop serves everybody else in between.
class Slicer {
 public:
  /// A fault takes a few turns of the loop.
  static constexpr Duration kTimePerTurn = 200us;

  /// `time_per_turn` is by the machine's clock. With none, each turn has one step, so that a
  /// simulation repeats itself.
  explicit Slicer(Timers& timers, Duration time_per_turn = kTimePerTurn)
      : timers_(timers), time_per_turn_(time_per_turn), work_(timers, [this] { work(); }) {}

  Timers& timers() const { return timers_; }

 private:
  friend class SlicedTask;
  void work();
  void work_in_next_turn() { work_.no_later_than(timers_.now() + 1ns); }

  Timers& timers_;
  Duration time_per_turn_;
  std::list<SlicedTask*> asked_;
  Timer work_;
};

/// Like a timer whose deadline is its turn. Destroying it cancels it.
class SlicedTask {
 public:
  /// `step` asks again if there is more to do.
  SlicedTask(Slicer& slicer, std::function<void()> step)
      : slicer_(slicer), step_(std::move(step)) {}
  SlicedTask(const SlicedTask&) = delete;
  SlicedTask& operator=(const SlicedTask&) = delete;
  ~SlicedTask() { cancel(); }

  void ask();

 private:
  friend class Slicer;
  void cancel();

  Slicer& slicer_;
  std::function<void()> step_;
  std::optional<std::list<SlicedTask*>::iterator> place_;
};

}  // namespace pagelend
