#include "heap/paging/counters.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pagelend {
namespace {

/// Buckets are 1 µs wide up to twice this, and from there on each doubling has this many.
constexpr uint64_t kSteps = 32;

size_t bucket_of(Duration wait) {
  const auto us = static_cast<uint64_t>(std::max<int64_t>(wait / 1us, 0));
  const auto shift = static_cast<uint64_t>(std::bit_width(us / (2 * kSteps)));
  return std::min(shift * kSteps + (us >> shift), WaitHistogram::kBuckets - 1);
}

}  // namespace

void WaitHistogram::add(Duration wait) {
  ++buckets_[bucket_of(wait)];
  ++count_;
  sum_ += wait;
  max_ = std::max(max_, wait);
}

Duration WaitHistogram::end_of(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket / kSteps, 1) - 1;
  return static_cast<int64_t>((bucket - shift * kSteps + 1) << shift) * 1us;
}

Duration WaitHistogram::quantile(double fraction) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket + 1 < kBuckets; ++bucket) {
    seen += buckets_[bucket];
    if (seen >= wanted) return std::min(end_of(bucket), max_);
  }
  return max_;
}

uint64_t WaitHistogram::count_within(Duration limit) const {
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < kBuckets && end_of(bucket) <= limit; ++bucket) {
    seen += buckets_[bucket];
  }
  return seen;
}

}  // namespace pagelend
