#include "core/base/timers.h"

#include <algorithm>

namespace pagelend {

void Timers::fire_due() {
  while (next_deadline() <= now_) {
    Timer& timer = *queue_.back().timer;
    timer.cancel();
    // The action may destroy its own timer.
    const auto action = timer.action_;
    action();
  }
}

// Most timers are due soon, so a search from the end is the shortest.
void Timer::start_at(Time deadline) {
  cancel();
  auto& queue = timers_.queue_;
  const auto later = std::find_if(queue.rbegin(), queue.rend(), [&](const Timers::Entry& entry) {
    return entry.deadline > deadline;
  });
  queue.insert(later.base(), {deadline, this});
  deadline_ = deadline;
  running_ = true;
}

void Timer::no_later_than(Time deadline) {
  if (!running_ || deadline < deadline_) start_at(deadline);
}

void Timer::cancel() {
  if (!running_) return;
  auto& queue = timers_.queue_;
  const auto own = std::find_if(queue.rbegin(), queue.rend(),
                                [this](const Timers::Entry& entry) { return entry.timer == this; });
  queue.erase(std::next(own).base());
  running_ = false;
}

}  // namespace pagelend
