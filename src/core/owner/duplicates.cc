#include "core/owner/duplicates.h"

namespace pagelend {
namespace {

/// A node of 64 GB is swept in about an epoch.
constexpr size_t kRunsInSlice = 32;
constexpr Duration kBetweenSlices = 200us;
constexpr Duration kGathering = 10ms;

}  // namespace

void Duplicates::suspect(PageIndex index) {
  const PageIndex run = index / kRunPages;
  if (run >= listed_.size()) listed_.resize(run + 1);
  if (listed_[run]) return;
  listed_[run] = true;
  runs_.push_back(run);
}

void Duplicates::count_on(PageIndex index) {
  if (index >= counted_on_.size()) counted_on_.resize(size_t{index} + 1);
  counted_on_[index] = true;
}

bool Duplicates::take_mark(PageIndex index) {
  if (index >= counted_on_.size() || !counted_on_[index]) return false;
  counted_on_[index] = false;
  return true;
}

void Duplicates::sweep() {
  unswept_ = runs_.size();
  if (unswept_ > 0) timer_.soon();
}

void Duplicates::sweep_some() {
  for (size_t left = std::min(unswept_, kRunsInSlice); left > 0; --left, --unswept_) {
    const PageIndex run = runs_.front();
    runs_.pop_front();
    listed_[run] = false;
    for (PageIndex page = 0; page < kRunPages; ++page) look_at(run * kRunPages + page);
  }
  if (unswept_ > 0) timer_.start_in(kBetweenSlices);
}

// Two may go for each that comes, so that a bound that has fallen takes no long turn.
void Duplicates::spare(PageIndex index, size_t most, Duration delay) {
  spared_.emplace_back(timers_.now() + delay, index);
  for (int left = 2; left > 0 && spared_.size() > most; --left) end_oldest();
  if (!overdue_.running()) overdue_.start_in(delay);
}

void Duplicates::end_oldest() {
  look_at(spared_.front().second);
  spared_.pop_front();
}

void Duplicates::end_overdue() {
  for (size_t left = kRunsInSlice * kRunPages; !spared_.empty(); --left) {
    const Time due = spared_.front().first;
    if (due > timers_.now()) return overdue_.start_at(due + kGathering);
    if (left == 0) return overdue_.start_in(kBetweenSlices);
    end_oldest();
  }
}

}  // namespace pagelend
