#pragma once

#include <vector>

#include "core/base/ages.h"

namespace pagelend {

/// A time of last use in 24 bits. It wraps after 37 hours, which makes such a page look young.
using Stamp = uint32_t;
inline constexpr Duration kStampUnit = 8ms;
inline constexpr Stamp kStampMask = (1U << 24U) - 1;

constexpr Stamp stamp_of(Time time) {
  return static_cast<Stamp>(time.time_since_epoch() / kStampUnit) & kStampMask;
}
constexpr Duration since(Stamp stamp, Time now) {
  return ((stamp_of(now) - stamp) & kStampMask) * kStampUnit;
}

/// Counts pages by their time of last use, in slices of time that merge as they grow old, so that a
/// histogram of ages costs no scan of the pages.
class AgeCounter {
 public:
  /// Counts a page that was last used at `stamp`.
  void add(Stamp stamp, Time now);
  void remove(Stamp stamp, Time now);
  AgeHistogram histogram(Time now) const;

 private:
  struct Slice {
    Time start;
    uint64_t pages;
  };

  std::vector<Slice>::iterator slice_of(Time time);
  void merge(Time now);

  std::vector<Slice> slices_{{Time::min(), 0}};
};

}  // namespace pagelend
