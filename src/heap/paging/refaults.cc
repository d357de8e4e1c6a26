#include "heap/paging/refaults.h"

#include <algorithm>

namespace pagelend::pager {

void Refaults::add(uint64_t page) {
  constexpr size_t kMostWatched = 512;
  absent_.push_back(page);
  if (absent_.size() < kMostWatched) return;
  ++rarity_;
  std::erase_if(absent_, [this](uint64_t each) { return !is_watched(each); });
}

void Refaults::remove(uint64_t page, uint64_t absent) {
  const auto found = std::ranges::find(absent_, page);
  if (found == absent_.end()) return;
  const auto stands_for = static_cast<double>(uint64_t{1} << rarity_);
  const double later = static_cast<double>(absent_.end() - found) - 0.5;
  const double among =
      std::min(static_cast<double>(absent_.size()), static_cast<double>(absent) / stands_for);
  absent_.erase(found);
  // The policy tries some pages out. Those come straight back with any amount of memory.
  constexpr double kTried = 1.0 / 8;
  if (absent == 0 || later < kTried * among) return;
  count_ += stands_for;
  depths_ += stands_for * (std::min(later / among, 1.0) - kTried) / (1 - kTried);
}

}  // namespace pagelend::pager
