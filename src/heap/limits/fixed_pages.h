#pragma once

#include "core/memory/resident_set.h"

namespace pagelend::pager {

/// A node's total of one kind of pages that are charged, and are neither candidates for eviction
/// nor on their way out. Others must go in their place.
class FixedPages {
 public:
  explicit FixedPages(ResidentSet& resident) : resident_(resident) {}

  size_t total() const { return total_; }
  /// Moves `mine`, the caller's part of the total, to `pages`.
  void set(size_t& mine, size_t pages) {
    if (pages == mine) return;
    resident_.add_fixed(static_cast<ptrdiff_t>(pages - mine));
    total_ += pages - std::exchange(mine, pages);
  }

 private:
  ResidentSet& resident_;
  size_t total_ = 0;
};

}  // namespace pagelend::pager
