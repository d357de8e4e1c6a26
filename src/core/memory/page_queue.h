#pragma once

#include <cstdint>
#include <deque>

namespace pagelend {

/// Resident pages in order of arrival. A page that goes away leaves its entry behind, and `sweep`
/// clears those out a few at a time.
class PageQueue {
 public:
  static constexpr uint64_t kKeys = uint64_t{1} << 40U;

  struct Entry {
    uint64_t key : 40;
    uint64_t residence : 16;
    /// A hash of the page's ticket. One stale entry in 256 is therefore taken for the page's own
    /// until that is next queued, which at worst evicts it early.
    uint64_t check : 8;
  };

  size_t size() const { return swept_.size() + unswept_.size(); }
  void push(Entry entry) { unswept_.push_back(entry); }

  /// For these two, the queue is not empty.
  Entry pop_oldest() {
    auto& part = swept_.empty() ? unswept_ : swept_;
    const Entry entry = part.front();
    part.pop_front();
    return entry;
  }

  Entry pop_newest() {
    auto& part = unswept_.empty() ? swept_ : unswept_;
    const Entry entry = part.back();
    part.pop_back();
    return entry;
  }

  /// Looks at one more entry, and drops it unless `is_live(entry)`. The order stays.
  template <class IsLive>
  void sweep(IsLive is_live) {
    if (unswept_.empty()) unswept_.swap(swept_);
    if (unswept_.empty()) return;
    if (is_live(unswept_.front())) swept_.push_back(unswept_.front());
    unswept_.pop_front();
  }

 private:
  /// These come before all of `unswept_`.
  std::deque<Entry> swept_;
  std::deque<Entry> unswept_;
};

}  // namespace pagelend
