#include "core/owner/duplicates.h"

namespace pagelend {
namespace {

/// A node of 64 GB is swept in about an epoch.
constexpr size_t kRunsInSlice = 32;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

void Duplicates::suspect(PageIndex index) {
  const PageIndex run = index / kRunPages;
  if (run >= listed_.size()) listed_.resize(run + 1);
  if (listed_[run]) return;
  listed_[run] = true;
  runs_.push_back(run);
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
    for (PageIndex page = 0; page < kRunPages; ++page) look_at_(run * kRunPages + page);
  }
  if (unswept_ > 0) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
