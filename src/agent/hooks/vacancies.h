#pragma once

#include <array>
#include <span>

#include "abi/range.h"

namespace pagelend::agent {

/// A set of free addresses. All zeros is empty. A fork may copy it in the middle of a change, after
/// which it may be wrong but is still safe to use.
class Vacancies {
 public:
  using Range = job::Range;
  /// Beyond this many separate ranges, the smallest is forgotten.
  static constexpr size_t kMostRanges = 4096;

  /// The highest place for `bytes` that differs from `like` by a multiple of `unit`, which is a
  /// power of two. It is empty if there is none.
  Range find(size_t bytes, size_t unit, uintptr_t like) const {
    Range best;
    for (const Range free : std::span(ranges_).first(count_)) {
      if (free.empty() || free.bytes() < bytes) continue;
      const size_t skipped = (free.end - bytes - like) % unit;
      if (skipped <= free.bytes() - bytes && free.end - skipped > best.end)
        best = {free.end - skipped - bytes, free.end - skipped};
    }
    return best;
  }

  bool contain(Range range) const {
    return std::ranges::any_of(std::span(ranges_).first(count_),
                               [=](Range free) { return range.within(free) == range; });
  }

  /// With those that it has forgotten.
  size_t bytes() const {
    size_t all = forgotten_;
    for (const Range free : std::span(ranges_).first(count_)) all += free.bytes();
    return all;
  }

  void remove(Range range) {
    const Range around = take_touching(range);
    insert({around.start, range.start});
    insert({range.end, around.end});
  }

  void add(Range range) { insert(take_touching(range)); }

 private:
  /// Gives the span of `range` and of those that it has taken.
  Range take_touching(Range range) {
    Range span = range;
    for (size_t i = count_; i-- > 0;) {
      if (ranges_[i].end < range.start || range.end < ranges_[i].start) continue;
      span = {std::min(span.start, ranges_[i].start), std::max(span.end, ranges_[i].end)};
      ranges_[i] = ranges_[--count_];
    }
    return span;
  }

  void insert(Range range) {
    if (range.empty()) return;
    if (count_ < kMostRanges) return void(ranges_[count_++] = range);
    Range& smallest = *std::ranges::min_element(ranges_, {}, &Range::bytes);
    forgotten_ += std::min(smallest.bytes(), range.bytes());
    if (smallest.bytes() < range.bytes()) smallest = range;
  }

  size_t count_ = 0;
  size_t forgotten_ = 0;
  std::array<Range, kMostRanges> ranges_{};
};

}  // namespace pagelend::agent
