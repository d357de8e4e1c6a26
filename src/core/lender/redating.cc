#include "core/lender/redating.h"

namespace pagelend {
namespace {

/// A lender of 64 GB is through in a few seconds.
constexpr size_t kRunsInSlice = 16;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

void Redating::start(const SetId& set, Age age) {
  tasks_[set] = {age, pages_.runs(set, SIZE_MAX)};
  timer_.no_later_than(timers_.now());
}

void Redating::redate_some() {
  auto& [set, task] = *tasks_.begin();
  for (size_t left = std::min(kRunsInSlice, task.runs.size()); left > 0; --left) {
    pages_.redate(set, {task.runs.back().run, ~0U}, task.age);
    task.runs.pop_back();
  }
  if (task.runs.empty()) tasks_.erase(tasks_.begin());
  if (!tasks_.empty()) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
