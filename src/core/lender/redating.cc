#include "core/lender/redating.h"

namespace pagelend {
namespace {

/// A lender of 64 GB is through in a few seconds.
constexpr size_t kRunsInSlice = 16;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

void Redating::start(const SetId& set, Age age) {
  tasks_[set] = {age};
  timer_.no_later_than(timers_.now());
}

void Redating::redate_some() {
  auto& [set, task] = *tasks_.begin();
  const std::vector<RunMask> runs = pages_.runs(set, kRunsInSlice, task.next_run);
  for (const RunMask run : runs) pages_.redate(set, run, task.age);
  if (runs.size() < kRunsInSlice) {
    tasks_.erase(tasks_.begin());
  } else {
    task.next_run = runs.back().run + 1;
  }
  if (!tasks_.empty()) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
