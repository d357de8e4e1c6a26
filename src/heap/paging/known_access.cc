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

// A page that lies across two stripes goes by the first.
bool KnownAccess::is_readable_stripe(Range range) {
  if (!memory_.stripes().cover(range.start)) return false;
  range = range.within(memory_.stripes().stripe_of(range.start));
  if (++guesses_in_stripes_ % (most_guesses_ / 2 + 1) == 0) stripes_.clear();
  auto known = stripes_.upper_bound(range.start);
  if (known == stripes_.end() || known->second > range.start) {
    const Range found = memory_.readable_around(range.start);
    if (found.empty()) return false;
    known = stripes_.insert_or_assign(found.end, found.start).first;
  }
  return range.end <= known->first;
}

bool KnownAccess::admit_guess(Range range) {
  if (is_readable_stripe(range)) return true;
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
  auto last = stripes_.upper_bound(range.start);
  while (last != stripes_.end() && last->second < range.end) last = stripes_.erase(last);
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
