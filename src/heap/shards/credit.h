#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace pagelend::pager {

/// Pages that the loop has charged in advance, for a process's shards to install. So every page is
/// charged before it is taken. When there are too few, faults get them in the order of asking,
/// whichever shard has them.
class Credit {
 public:
  /// For the loop, once it has charged them, and for a shard that has not used what it got.
  void add(size_t pages) { granted_ += pages; }
  /// For a shard, before it claims a page. It has one as soon as this place `is_served`, and must
  /// wait for that even if it needs none by then.
  [[nodiscard]] uint64_t queue() { return taken_++; }
  bool is_served(uint64_t place) const { return place < granted_; }

  size_t left() const { return surplus(taken_, granted_); }
  size_t awaited() const { return surplus(granted_, taken_); }
  /// It grows as long as the queue moves.
  uint64_t granted() const { return granted_; }
  /// For the loop, which need not wait for the shards. It may uncharge as many as this gives.
  [[nodiscard]] size_t recall() {
    const uint64_t granted = granted_;
    uint64_t taken = taken_;
    while (taken < granted && !taken_.compare_exchange_weak(taken, granted)) {
    }
    return surplus(taken, granted);
  }
  /// For the loop, once all shards have dropped their work. It may uncharge all.
  void reset() { taken_ = granted_.load(); }

 private:
  static size_t surplus(uint64_t less, uint64_t more) { return more - std::min(more, less); }

  std::atomic<uint64_t> granted_ = 0;
  std::atomic<uint64_t> taken_ = 0;
};

}  // namespace pagelend::pager
