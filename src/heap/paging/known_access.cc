#include "heap/paging/known_access.h"

#include <algorithm>

#include "core/base/types.h"

namespace pagelend::pager {
namespace {

constexpr size_t kProofsInMostGuesses = 32;
constexpr size_t kRepeatsForOne = 16;
/// So `most_guesses` go astray unseen with a chance of e^-32 at most.
constexpr size_t kChecksInMostGuesses = 32;
constexpr size_t kLongestCheckPeriod = 128;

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
  const auto known = stripes_.upper_bound(range.start);
  const bool is_known = known != stripes_.end() && known->second <= range.start;
  const size_t period =
      std::clamp<size_t>(most_guesses_ / kChecksInMostGuesses, 1, kLongestCheckPeriod);
  if (is_known && mix(++guesses_in_stripes_) % period != 0) return range.end <= known->first;
  const Range found = memory_.readable_around(range.start);
  if (is_known && found.end < range.end) stripes_.clear();
  if (!is_known && !found.empty()) add_stripe(found);
  return range.end <= found.end;
}

// Neighbours are joined, so a large table is found without a miss in the processor's cache.
void KnownAccess::add_stripe(Range range) {
  auto near = stripes_.lower_bound(range.start);
  for (; near != stripes_.end() && near->second <= range.end; near = stripes_.erase(near))
    range = {std::min(range.start, near->second), std::max(range.end, near->first)};
  stripes_.emplace(range.end, range.start);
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
  while (last != stripes_.end() && last->second < range.end) {
    const auto [end, start] = *last;
    last = stripes_.erase(last);
    if (start < range.start) stripes_.emplace(range.start, start);
    if (end > range.end) stripes_.emplace(end, range.end);
  }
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
