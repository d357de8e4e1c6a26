#include "core/base/slicer.h"

#include <utility>

namespace pagelend {

void Slicer::work() {
  const Time end = Time::clock::now() + time_per_turn_;
  for (bool in_time = true; in_time && !asked_.empty(); in_time = Time::clock::now() < end) {
    SlicedTask& task = *asked_.front();
    task.cancel();
    task.step_();
  }
  if (!asked_.empty()) work_in_next_turn();
}

void SlicedTask::ask() {
  if (place_) return;
  place_ = slicer_.asked_.insert(slicer_.asked_.end(), this);
  slicer_.work_in_next_turn();
}

void SlicedTask::cancel() {
  if (const auto place = std::exchange(place_, {})) slicer_.asked_.erase(*place);
}

}  // namespace pagelend
