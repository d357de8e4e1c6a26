#pragma once

#include <set>

#include "heap/limits/fixed_pages.h"
#include "heap/limits/quota.h"

namespace pagelend::pager {

/// Charges one job for the memory that its processes have outside the pager. That takes at most
/// three eighths of the job's memory, and of the node's, so that something is left to page in.
/// Files that are held firmly may leave less. What is beyond that, and does not fit, is reported as
/// an excess.
class UnpagedCharges {
 public:
  UnpagedCharges(Quota& quota, FixedPages& on_node, size_t node_limit)
      : quota_(quota), on_node_(on_node), node_limit_(node_limit) {}

  /// One process's pages.
  struct Part {
    size_t charged = 0;
    size_t wanted = 0;
  };

  /// Moves its charge as near to `wanted` pages as the bounds allow.
  void set(Part& part, size_t wanted) {
    size_t& mine = part.charged;
    const auto room = [&](size_t limit, size_t charged) {
      return 3 * limit / 8 - (charged - mine);
    };
    const auto beside_files = [&](size_t left, size_t charged) {
      return left - std::min(left, charged - mine);
    };
    const size_t pages =
        std::min({wanted, room(quota_.limit(), pages_), room(node_limit_, on_node_.total()),
                  beside_files(quota_.room_for_firm(), pages_),
                  beside_files(quota_.room_for_firm_on_node(), on_node_.total())});
    quota_.change_unpaged(mine, pages);
    pages_ += pages - mine;
    on_node_.set(mine, pages);
    if (part.wanted > 0) wanted_.erase(wanted_.find(part.wanted));
    if (wanted > 0) wanted_.insert(wanted);
    part.wanted = wanted;
    count_uncharged();
  }

  Quota& quota() const { return quota_; }
  bool has_uncharged() const { return uncharged_ > 0; }

  /// True only once for a job.
  bool is_first_beyond_limit(size_t bytes) {
    return bytes / kPageBytes > quota_.limit() && !std::exchange(was_beyond_limit_, true);
  }

  /// Memory that would fit the job's limit can still take the node over, beside other jobs' pages.
  void share_nodes_excess() {
    const size_t excess = quota_.memory().excess() + quota_.memory().overlooked_excess();
    peak_excess_ = std::max(peak_excess_, std::min(pages_ + uncharged_, excess));
  }

  size_t peak_excess() const { return peak_excess_; }

  /// The most that one process was seen to have outside the pager, its code included.
  size_t peak_bytes() const { return peak_bytes_; }
  void saw(size_t bytes) { peak_bytes_ = std::max(peak_bytes_, bytes); }

 private:
  // Processes may share these pages, so only those of the largest are certain.
  void count_uncharged() {
    const size_t largest = wanted_.empty() ? 0 : *wanted_.rbegin();
    const size_t pages = largest - std::min(largest, pages_);
    quota_.memory().overlook(static_cast<ptrdiff_t>(pages - std::exchange(uncharged_, pages)));
    const size_t has = quota_.held() + pages;
    if (pages > 0)
      peak_excess_ = std::max(peak_excess_, has - std::min(has, quota_.highest_limit()));
  }

  Quota& quota_;
  FixedPages& on_node_;
  size_t node_limit_;
  size_t pages_ = 0;
  std::multiset<size_t> wanted_;
  size_t uncharged_ = 0;
  size_t peak_excess_ = 0;
  size_t peak_bytes_ = 0;
  bool was_beyond_limit_ = false;
};

}  // namespace pagelend::pager
