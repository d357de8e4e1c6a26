#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <utility>

#include "os/cache_line.h"

namespace pagelend::pager {

/// A bounded queue from one thread to one other. It takes no lock and allocates nothing, and a
/// whole batch crosses between the cores with one store.
template <class Item, size_t kSlots>
class Ring {
 public:
  /// For the writer: how many items `push` is sure to take.
  size_t room() const { return kSlots - (pushed_ - read_.load(std::memory_order_acquire)); }
  /// False if it is full. The reader sees the item after `publish`.
  [[nodiscard]] bool push(Item item) {
    if (room() == 0) return false;
    slots_[pushed_++ % kSlots] = std::move(item);
    return true;
  }
  /// The same for a large item, which is filled in where it lies. There must be room.
  Item& next() { return slots_[pushed_ % kSlots]; }
  void push_next() { ++pushed_; }
  void publish() { published_.store(pushed_, std::memory_order_release); }

  /// For the reader.
  bool empty() const {
    return published_.load(std::memory_order_acquire) == read_.load(std::memory_order_relaxed);
  }
  /// For the reader: gives `use` up to `most` items, in order, and says how many there were.
  template <class Use>
  size_t drain(Use use, size_t most = kSlots) {
    const size_t first = read_.load(std::memory_order_relaxed);
    const size_t count = std::min(most, published_.load(std::memory_order_acquire) - first);
    for (size_t at = first; at != first + count; ++at) use(std::move(slots_[at % kSlots]));
    read_.store(first + count, std::memory_order_release);
    return count;
  }

 private:
  std::array<Item, kSlots> slots_{};
  alignas(kCacheLine) size_t pushed_ = 0;
  alignas(kCacheLine) std::atomic<size_t> published_ = 0;
  alignas(kCacheLine) std::atomic<size_t> read_ = 0;
};

}  // namespace pagelend::pager
