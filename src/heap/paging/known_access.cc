#include "heap/paging/known_access.h"

#include <algorithm>

namespace pagelend::pager {
namespace {

constexpr size_t kProofsInMostGuesses = 32;
constexpr size_t kRepeatsForOne = 16;

}  // namespace

void KnownAccess::faulted(uintptr_t address) {
  const uintptr_t half = round_down(address, kOsPageBytes);
  // The faults of a busy mapping must not displace those of all others.
  const auto proof = proven_.upper_bound(half);
  if (proof != proven_.end() && proof->second <= half && ++repeats_ % kRepeatsForOne != 0) return;
  if (next_ - oldest_ == recent_.size()) forget_oldest();
  recent_[next_++ % recent_.size()] = {half, guesses_};
  proven_.clear();
}

void KnownAccess::forget_oldest() {
  if (oldest_ < unsorted_) halves_.erase(recent_[oldest_ % recent_.size()].half);
  unsorted_ = std::max(unsorted_, ++oldest_);
}

void KnownAccess::sort_in() {
  for (; unsorted_ < next_; ++unsorted_) halves_.insert(recent_[unsorted_ % recent_.size()].half);
}

bool KnownAccess::admit_guess(Range range) {
  while (oldest_ < next_ &&
         guesses_ - recent_[oldest_ % recent_.size()].guesses_before >= most_guesses_) {
    forget_oldest();
    proven_.clear();
  }
  if (!covers(range)) return false;
  if (++guesses_ % (most_guesses_ / kProofsInMostGuesses + 1) == 0) proven_.clear();
  return true;
}

void KnownAccess::forget(Range range) {
  if (range.empty()) return;
  proven_.clear();
  sort_in();
  halves_.erase(halves_.lower_bound(range.start), halves_.lower_bound(range.end));
}

bool KnownAccess::covers(Range range) {
  const auto near = proven_.lower_bound(range.end);
  if (near != proven_.end() && near->second <= range.start) return true;
  const auto is_joined_to = [&](uintptr_t half) {
    return prove({std::min(range.start, half), std::max(range.end, half + kOsPageBytes)});
  };
  sort_in();
  const auto above = halves_.lower_bound(range.start);
  return (above != halves_.begin() && is_joined_to(*std::prev(above))) ||
         (above != halves_.end() && is_joined_to(*above));
}

// A heap is usually a few long mappings, so the proof is stretched as far as it goes at once.
bool KnownAccess::prove(Range range) {
  if (memory_.watches_as_one(range) != true) return false;
  const auto join = [&](auto other) {
    const Range both{std::min(range.start, other->second), std::max(range.end, other->first)};
    if (!range.overlaps({other->second, other->first}) && memory_.watches_as_one(both) != true)
      return;
    range = both;
    proven_.erase(other);
  };
  const auto above = proven_.lower_bound(range.end);
  if (above != proven_.begin()) join(std::prev(above));
  if (above != proven_.end()) join(above);
  if (memory_.has_event()) return false;
  proven_.emplace(range.end, range.start);
  return true;
}

}  // namespace pagelend::pager
