#pragma once

#include <cstdint>
#include <vector>

namespace pagelend::pager {

/// Watches a sample of a job's evicted pages, to learn whether those that left last come back
/// first. If so, a little more memory would save many of its misses.
class Refaults {
 public:
  void left(uint64_t page) {
    if (is_watched(page)) add(page);
  }
  /// The job has this many `absent` pages. That is 0 if the page is a new one.
  void came(uint64_t page, uint64_t absent) {
    if (is_watched(page)) remove(page, absent);
  }

  /// How many pages have come back, by the sample, but for those that had only just left.
  double count() const { return count_; }
  /// The sum of their depths. A page's depth is the part of the absent pages that left after it, so
  /// the mean is a half if all are used alike.
  double depths() const { return depths_; }

 private:
  bool is_watched(uint64_t page) const {
    return page * 0x9e3779b97f4a7c15 <= UINT64_MAX >> rarity_;
  }
  void add(uint64_t page);
  void remove(uint64_t page, uint64_t absent);

  /// One page in two to the power of this is watched.
  unsigned rarity_ = 6;
  /// In the order in which they left.
  std::vector<uint64_t> absent_;
  double count_ = 0;
  double depths_ = 0;
};

}  // namespace pagelend::pager
