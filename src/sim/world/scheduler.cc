#include "sim/world/scheduler.h"

namespace pagelend::sim {

void Scheduler::at(Duration when, std::function<void()> action) {
  if (free_actions_.empty()) {
    free_actions_.push_back(static_cast<uint32_t>(actions_.size()));
    actions_.emplace_back();
  }
  const uint32_t place = free_actions_.back();
  free_actions_.pop_back();
  actions_[place] = std::move(action);
  events_.push({std::max(when, now_), events_added_++, place});
}

bool Scheduler::step(Duration end) {
  if (events_.empty() || events_.top().when > end) {
    now_ = std::max(now_, end);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  now_ = event.when;
  const auto action = std::move(actions_[event.action]);
  free_actions_.push_back(event.action);
  action();
  return true;
}

}  // namespace pagelend::sim
