#include "pager/chores.h"

#include <utility>

namespace pagelend::pager {
namespace {

/// In one turn of the loop. A fault takes a few turns.
constexpr Duration kTimeForChores = 200us;

}  // namespace

void Chores::work() {
  const Time end = Time::clock::now() + kTimeForChores;
  for (bool in_time = true; in_time && !asked_.empty(); in_time = Time::clock::now() < end) {
    Chore& chore = *asked_.front();
    chore.cancel();
    chore.step_();
  }
  if (!asked_.empty()) work_in_next_turn();
}

void Chore::ask() {
  if (place_) return;
  place_ = chores_.asked_.insert(chores_.asked_.end(), this);
  chores_.work_in_next_turn();
}

void Chore::cancel() {
  if (const auto place = std::exchange(place_, {})) chores_.asked_.erase(*place);
}

}  // namespace pagelend::pager
