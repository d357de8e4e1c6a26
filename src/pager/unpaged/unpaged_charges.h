#pragma once

#include "pager/limits/fixed_pages.h"
#include "pager/limits/quota.h"

namespace pagelend::pager {

/// Charges one job for the memory that its processes have outside the pager. That takes at most
/// three eighths of the job's memory, and of the node's, so that something is left to page in.
class UnpagedCharges {
 public:
  UnpagedCharges(Quota& quota, FixedPages& on_node, size_t node_limit)
      : quota_(quota), on_node_(on_node), node_limit_(node_limit) {}

  /// Moves `mine`, one process's part, as near to `wanted` pages as the bounds allow.
  void set(size_t& mine, size_t wanted) {
    const auto room = [&](size_t limit, size_t charged) {
      return 3 * limit / 8 - (charged - mine);
    };
    const size_t pages =
        std::min({wanted, room(quota_.limit(), pages_), room(node_limit_, on_node_.total())});
    if (pages > mine) quota_.charge_unbidden(pages - mine);
    if (pages < mine) quota_.release(mine - pages);
    pages_ += pages - mine;
    on_node_.set(mine, pages);
  }

  /// The most that one process was seen to have outside the pager, its code included.
  size_t peak_bytes() const { return peak_bytes_; }
  void saw(size_t bytes) { peak_bytes_ = std::max(peak_bytes_, bytes); }

 private:
  Quota& quota_;
  FixedPages& on_node_;
  size_t node_limit_;
  size_t pages_ = 0;
  size_t peak_bytes_ = 0;
};

}  // namespace pagelend::pager
