#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "core/base/types.h"

namespace pagelend::sim {

/// The simulation's true clock and its pending events. Events of one instant run in the order in
/// which they were added, so a run depends on nothing but its seed.
class Scheduler {
 public:
  /// Counts from zero. No node sees this clock.
  Duration now() const { return now_; }

  void at(Duration when, std::function<void()> action);
  void in(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  /// Runs the next event if it is due by `end`. Otherwise moves the clock to `end` and returns
  /// false.
  bool step(Duration end);

 private:
  struct Event {
    Duration when;
    uint64_t order;
    uint32_t action;

    bool operator<(const Event& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  Duration now_{};
  uint64_t events_added_ = 0;
  std::priority_queue<Event> events_;
  std::vector<std::function<void()>> actions_;
  std::vector<uint32_t> free_actions_;
};

}  // namespace pagelend::sim
