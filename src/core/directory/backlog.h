#pragma once

#include <deque>

#include "core/base/timers.h"

namespace pagelend {

/// Work that grows with the size of a set, done in order and a little in each turn, so that faults
/// and fetches come between. What is left is dropped on destruction.
class Backlog {
 public:
  explicit Backlog(Timers& timers) : turn_(timers, [this] { take_turn(); }) {}

  /// `cost` is a rough guess of the time that it takes. `work` must not destroy this.
  void add(Duration cost, std::function<void()> work) {
    if (queue_.empty()) turn_.soon();
    queue_.emplace_back(cost, std::move(work));
  }
  bool empty() const { return queue_.empty(); }

 private:
  static constexpr Duration kTurn = 1ms;
  static constexpr Duration kPause = 200us;

  void take_turn() {
    for (Duration spent{}; spent < kTurn && !queue_.empty(); queue_.pop_front()) {
      spent += queue_.front().first;
      queue_.front().second();
    }
    if (!queue_.empty()) turn_.start_in(kPause);
  }

  std::deque<std::pair<Duration, std::function<void()>>> queue_;
  Timer turn_;
};

}  // namespace pagelend
