#pragma once

#include <vector>

#include "core/base/types.h"

namespace pagelend::lines {

/// Remembers which pages' lines have missed lately, to tell the pages that are worth fetching
/// whole. Where misses fall evenly there are none, and replacing one page by another would gain
/// nothing.
class MissHistory {
 public:
  struct Verdict {
    /// Had the page been fetched at its last miss, it would surely still be resident.
    bool is_repeat;
    bool is_hot;
  };

  explicit MissHistory(size_t resident_pages);

  Verdict missed(uint64_t page);

 private:
  struct Entry {
    uint32_t tag = 0;
    /// The number of its latest miss that counted.
    uint32_t when = 0;
    uint32_t count = 0;
  };

  uint32_t resident_pages_;
  uint32_t misses_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace pagelend::lines
