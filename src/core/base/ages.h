#pragma once

#include <algorithm>
#include <bit>
#include <numeric>

#include "core/base/types.h"

namespace pagelend {

/// How long ago a page was last used, as a bucket: 0 is under 1 ms, and each further bucket starts
/// about 1.4 times later than the one before. The last holds everything over four hours.
using Age = uint8_t;
inline constexpr Age kAgeBuckets = 48;
/// The pages of a job that sleeps count as the oldest of all.
inline constexpr Age kAgeAsleep = kAgeBuckets - 1;

constexpr Age age_of(Duration since_use) {
  const auto ms = static_cast<uint64_t>(std::max<int64_t>(since_use / 1ms, 0));
  if (ms < 2) return static_cast<Age>(ms);
  const auto width = static_cast<uint64_t>(std::bit_width(ms));
  return static_cast<Age>(
      std::min<uint64_t>(2 * (width - 1) + ((ms >> (width - 2)) & 1U), kAgeBuckets - 1));
}

/// The shortest time that has the given age.
constexpr Duration start_of(Age age) {
  if (age < 2) return age * 1ms;
  return static_cast<int64_t>(uint64_t{2U + (age & 1U)} << (age / 2U - 1U)) * 1ms;
}

/// Pages counted by age. Histograms of different nodes add up.
struct AgeHistogram {
  std::array<uint64_t, kAgeBuckets> pages{};

  uint64_t at_least(Age age) const {
    return std::accumulate(pages.begin() + std::min(age, kAgeBuckets), pages.end(), uint64_t{0});
  }
  uint64_t total() const { return at_least(0); }

  AgeHistogram& operator+=(const AgeHistogram& other) {
    std::transform(pages.begin(), pages.end(), other.pages.begin(), pages.begin(), std::plus<>());
    return *this;
  }
  static auto fields(auto& self) { return std::tie(self.pages); }
};

}  // namespace pagelend
