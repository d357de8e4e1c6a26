#include "ahead/stubs/swap_gain.h"

#include <utility>

#include "core/base/types.h"

namespace pagelend::lines {
namespace {

/// So a candidate is followed for long enough to outlast the work at hand.
constexpr uint64_t kMissesForCandidate = 16;
/// Misses that are closer than this are taken for one object's.
constexpr uint64_t kSameObject = 64;
/// A verdict waits for this many misses of candidates, and as many that victims could have had.
constexpr double kLeastMisses = 32;
constexpr double kMostOfVictims = 0.5;

}  // namespace

SwapGain::Sample::Entry& SwapGain::Sample::entry_of(uint64_t page) {
  return entries.at(mix(page) % entries.size());
}

void SwapGain::Sample::add(uint64_t page, uint64_t now) {
  size += std::exchange(entry_of(page), {page, now}).page == 0 ? 1 : 0;
}

void SwapGain::Sample::remove(uint64_t page) {
  if (entry_of(page).page != page) return;
  entry_of(page) = {};
  --size;
}

void SwapGain::Sample::missed(uint64_t page, uint64_t now) {
  chances += size;
  Entry& entry = entry_of(page);
  if (entry.page == page && std::exchange(entry.when, now) + kSameObject < now) ++misses;
}

void SwapGain::left(uint64_t page) {
  victims_.add(page, misses_);
  if (untried_ > 0) --untried_;
}

void SwapGain::comes(uint64_t page) {
  victims_.remove(page);
  candidates_.remove(page);
}

void SwapGain::missed(uint64_t page) {
  victims_.missed(page, ++misses_);
  candidates_.missed(page, misses_);
  if (misses_ % kMissesForCandidate == 0) candidates_.add(page, misses_);
  if (candidates_.misses < kLeastMisses) return;
  const double expected = victims_.chances * candidates_.misses / candidates_.chances;
  if (expected < kLeastMisses) return;
  pays_ = victims_.misses < kMostOfVictims * expected;
  for (Sample* sample : {&victims_, &candidates_}) sample->misses = sample->chances = 0;
}

}  // namespace pagelend::lines
