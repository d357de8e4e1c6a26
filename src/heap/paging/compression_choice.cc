#include "heap/paging/compression_choice.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace pagelend::pager {
namespace {

/// A larger job is judged on more pages, so that a moment's luck does not empty its store.
constexpr uint64_t kShortestPeriod = 256;
constexpr uint64_t kPeriodsInMemory = 32;
/// A hit takes about a quarter as long as a fetch. The rest is a margin.
constexpr double kHitsForEachCaused = 1.5;
constexpr double kLeastShareOfFaults = 0.6;
/// More get their pages from lenders faster than the loop can compress their victims.
constexpr int kMostThreads = 12;
constexpr int kWorthOfSuccess = 3;
/// After too many failures, each period still tries this many.
constexpr int kRetries = 4;

bool is_at_least(uint64_t count, double times, uint64_t other) {
  return static_cast<double>(count) >= times * static_cast<double>(other);
}

}  // namespace

void CompressionChoice::tried(bool has_shrunk) {
  failures_ = has_shrunk ? std::max(failures_ - kWorthOfSuccess, 0) : failures_ + 1;
}

void CompressionChoice::faulted(bool was_compressed, bool is_caused) {
  ++period_.faults;
  period_.hits += was_compressed ? 1 : 0;
  period_.caused += is_caused ? 1 : 0;
}

// Each page that comes in evicts one, whether it was awaited, foreseen or new.
void CompressionChoice::evicted(size_t limit, uint64_t lines) {
  if (++period_.evictions < std::max(kShortestPeriod, limit / kPeriodsInMemory)) return;
  const Period past = std::exchange(period_, {.lines_before = lines});
  const uint64_t misses = past.evictions + lines - past.lines_before;
  pays_ = std::popcount(past.threads) <= kMostThreads &&
          is_at_least(past.faults, kLeastShareOfFaults, misses) &&
          is_at_least(past.hits, kHitsForEachCaused, past.caused);
  failures_ = std::min(failures_, kMostFailures - kRetries);
}

}  // namespace pagelend::pager
