#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// A process's latest mappings, for as long as nothing in them has been discarded. A scout or a
/// debugger that reads a mapping before it is watched leaves a half there. In these, such a half
/// cannot be one that a discard is about to empty.
class FreshMappings {
 public:
  void add(Range range) { ranges_.at(added_++ % ranges_.size()) = range; }

  void forget(Range range) {
    std::ranges::replace_if(ranges_, [&](Range each) { return each.overlaps(range); }, Range{});
  }

  std::vector<Range> within(Range range) const {
    std::vector<Range> parts;
    for (const Range each : ranges_) {
      if (each.overlaps(range)) parts.push_back(each.within(range));
    }
    return parts;
  }

  bool have(Range page) const {
    return std::ranges::any_of(ranges_, [&](Range each) { return each.within(page) == page; });
  }

 private:
  std::array<Range, 32> ranges_{};
  size_t added_ = 0;
};

}  // namespace pagelend::pager
