#pragma once

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// An agent's call, copied out of the memory that it shares. Anything may be in it.
struct Call {
  using Kind = job::Call::Kind;

  bool has_valid_range() const {
    return !range.empty() && range.end <= job::kEverywhere.end && range.start % kOsPageBytes == 0 &&
           range.end % kOsPageBytes == 0;
  }
  /// Whether it asks to page memory with all that is in it.
  bool adopts_range() const {
    return has_valid_range() && kind == Kind::map && value == job::Call::kHasContent;
  }
  /// Whether it leaves its range empty, which is then discarded first, in slices.
  bool empties_range() const {
    return has_valid_range() && !adopts_range() &&
           (kind == Kind::map || kind == Kind::map_file || kind == Kind::grow);
  }
  /// Whether it changes the address space, so that orders near its range must be recalled first.
  bool changes_pages() const { return empties_range() || adopts_range() || kind == Kind::pin; }

  Kind kind{};
  Range range;
  uint64_t value = 0;
};

}  // namespace pagelend::pager
