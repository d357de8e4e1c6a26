#include "core/base/timers.h"

namespace pagelend {

void Timers::fire_due() {
  while (next_deadline() <= now_) {
    Timer& timer = *queue_.begin()->second;
    timer.cancel();
    // The action may destroy its own timer.
    const auto action = timer.action_;
    action();
  }
}

void Timer::start_at(Time deadline) {
  cancel();
  if (entry_) {
    entry_.key() = deadline;
    place_ = timers_.queue_.insert(std::move(entry_));
  } else {
    place_ = timers_.queue_.emplace(deadline, this);
  }
  running_ = true;
}

void Timer::no_later_than(Time deadline) {
  if (!running_ || deadline < place_->first) start_at(deadline);
}

void Timer::cancel() {
  if (running_) entry_ = timers_.queue_.extract(place_);
  running_ = false;
}

}  // namespace pagelend
