#pragma once

#include <atomic>
#include <cstddef>

namespace pagelend::pager {

/// Pages that the loop has charged in advance, for one shard to install. A shard without credit
/// hands its faults back, so every page is charged before it is taken.
class Credit {
 public:
  /// For the loop, once it has charged them, and for the shard, if it has not used what it took.
  void add(size_t pages) { pages_.fetch_add(pages, std::memory_order_relaxed); }
  /// For the shard, before it claims a page. False if none is left.
  [[nodiscard]] bool take_one() {
    size_t left = pages_.load(std::memory_order_relaxed);
    while (left > 0 && !pages_.compare_exchange_weak(left, left - 1, std::memory_order_relaxed)) {
    }
    return left > 0;
  }
  /// For the loop, which need not wait for the shard. It may uncharge as many as this gives.
  [[nodiscard]] size_t recall() { return pages_.exchange(0, std::memory_order_relaxed); }
  size_t left() const { return pages_.load(std::memory_order_relaxed); }

 private:
  std::atomic<size_t> pages_ = 0;
};

}  // namespace pagelend::pager
