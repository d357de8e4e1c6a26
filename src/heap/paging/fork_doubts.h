#pragma once

#include <vector>

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

class AreaMap;
class Paging;

/// It does not count if it comes of an unmap that turns out to have failed.
struct DoubtedRange {
  bool operator==(const DoubtedRange&) const = default;
  bool is(UnmapOutcome outcome) const { return unmap && *unmap == outcome; }

  Range range;
  std::shared_ptr<const UnmapOutcome> unmap;
};

/// Where a forked child's memory may differ from its copy of the parent's tables, since the kernel
/// may have reported another thread's change on the wrong side of the fork.
struct ForkDoubts {
  /// Adds the changes that take the doubtful parts out of the child's tables. The child has not run
  /// yet. If it faults there after all, its job is ended.
  void settle(Paging& child, const AreaMap& areas) const;
  /// `settle` would still count an unmap that may have failed.
  bool is_undecided() const;

  bool operator==(const ForkDoubts&) const = default;
  bool empty() const { return unknown.empty() && perhaps_unmapped.empty(); }

  /// Nothing can tell what the child has here.
  std::vector<DoubtedRange> unknown;
  /// These may have been unmapped before the copy, and a raw mremap may have grown over them, so
  /// that they look the same as ever.
  std::vector<DoubtedRange> perhaps_unmapped;
  /// The parent has had other mappings here since the fork, whose advice says nothing of the child.
  std::vector<Range> replaced;
};

}  // namespace pagelend::pager
