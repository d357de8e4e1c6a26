#include "volume/past.h"

#include <algorithm>

namespace pagelend::volume {
namespace {

/// The latest date that a Duration can hold leaves almost half of the numbers free.
constexpr uint64_t kNumbersInMillisecond = uint64_t{1} << 20U;
/// For a clock that is behind. A generation has room for 8 million such runs. Two of a million
/// commits share a number once in a million times.
constexpr uint64_t kLongestSkip = uint64_t{1} << 41U;

}  // namespace

bool Past::leads_through(CommitId other, CommitId last) const {
  if (other.generation != last.generation || other > last) return other < last;
  return std::ranges::none_of(skips, [&](const Skip& skip) {
    return skip.after < other.commit && other.commit <= skip.last;
  });
}

CommitId Past::before(CommitId id) const {
  if (id.commit == 0) return id;
  const auto skip = std::ranges::find(skips, id.commit - 1, &Skip::last);
  return {id.generation, skip == skips.end() ? id.commit - 1 : skip->after};
}

// The skip at which an unverified stretch began is kept, since a witness may yet speak of it.
uint64_t Past::skip_after(uint64_t commit, Duration date, Random& random) {
  if (skips.size() >= kMaxSkips) {
    skips.erase(skips.begin() + (unverified && skips.front().after == unverified_after ? 1 : 0));
  }
  const uint64_t by_date = static_cast<uint64_t>(date / 1ms) * kNumbersInMillisecond;
  const uint64_t last = by_date > commit ? by_date + random() % kNumbersInMillisecond
                                         : commit + 1 + random() % kLongestSkip;
  return skips.emplace_back(Skip{commit, last}).last;
}

}  // namespace pagelend::volume
