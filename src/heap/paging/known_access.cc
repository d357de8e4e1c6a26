#include "heap/paging/known_access.h"

#include <algorithm>

namespace pagelend::pager {

void KnownAccess::faulted(uintptr_t address) {
  const uintptr_t half = round_down(address, kOsPageBytes);
  if (next_ - oldest_ == recent_.size()) forget_oldest();
  recent_[next_++ % recent_.size()] = {half, guesses_};
  halves_.insert(half);
}

bool KnownAccess::admit_guess(Range range) {
  while (oldest_ < next_ &&
         guesses_ - recent_[oldest_ % recent_.size()].guesses_before >= most_guesses_) {
    forget_oldest();
  }
  if (!covers(range)) return false;
  ++guesses_;
  return true;
}

void KnownAccess::forget(Range range) {
  if (range.empty()) return;
  halves_.erase(halves_.lower_bound(range.start), halves_.lower_bound(range.end));
}

// The kernel answers no question while an event is on its way. Only our reading ends that, so
// it is enough to look before and afterwards.
bool KnownAccess::covers(Range range) const {
  if (memory_.has_event()) return false;
  const auto is_joined_to = [&](uintptr_t half) {
    return memory_.watches_as_one(
               {std::min(range.start, half), std::max(range.end, half + kOsPageBytes)}) &&
           !memory_.has_event();
  };
  const auto above = halves_.lower_bound(range.start);
  return (above != halves_.begin() && is_joined_to(*std::prev(above))) ||
         (above != halves_.end() && is_joined_to(*above));
}

}  // namespace pagelend::pager
