#pragma once

#include <array>
#include <deque>

#include "core/base/packed_numbers.h"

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
  Entry pop_oldest() { return (swept_.empty() ? unswept_ : swept_).pop_front(); }
  Entry pop_newest() { return (unswept_.empty() ? swept_ : unswept_).pop_back(); }

  /// The entries that `sweep` comes to next. If it is never called, those are the oldest.
  size_t upcoming() const { return unswept_.size(); }
  Entry upcoming(size_t place) const { return unswept_[place]; }

  /// Looks at one more entry, and drops it unless `is_live(entry)`. The order stays.
  template <class IsLive>
  void sweep(IsLive is_live) {
    if (unswept_.empty()) std::swap(unswept_, swept_);
    if (unswept_.empty()) return;
    if (const Entry entry = unswept_.pop_front(); is_live(entry)) swept_.push_back(entry);
  }

 private:
  /// A deque whose keys and residences take only the bits that they need.
  class Entries {
   public:
    size_t size() const { return end_ - first_; }
    bool empty() const { return end_ == first_; }

    Entry operator[](size_t place) const { return at(first_ + place); }

    void push_back(Entry entry) {
      if (end_ == blocks_.size() * kInBlock) blocks_.emplace_back();
      Block& block = blocks_[end_ / kInBlock];
      const size_t index = end_++ % kInBlock;
      block.keys.set(index, entry.key);
      block.residences.set(index, entry.residence);
      block.checks.at(index) = entry.check;
    }

    Entry pop_front() {
      const Entry entry = at(first_);
      if (++first_ == kInBlock) {
        blocks_.pop_front();
        first_ = 0;
        end_ -= kInBlock;
      }
      return entry;
    }

    Entry pop_back() {
      if (end_ + kInBlock <= blocks_.size() * kInBlock) blocks_.pop_back();
      return at(--end_);
    }

   private:
    static constexpr size_t kInBlock = 512;
    struct Block {
      PackedNumbers<kInBlock> keys;
      PackedNumbers<kInBlock> residences;
      std::array<uint8_t, kInBlock> checks{};
    };

    Entry at(size_t place) const {
      const Block& block = blocks_[place / kInBlock];
      const size_t index = place % kInBlock;
      return {block.keys[index], block.residences[index], block.checks.at(index)};
    }

    std::deque<Block> blocks_;
    size_t first_ = 0;
    size_t end_ = 0;
  };

  /// These come before all of `unswept_`.
  Entries swept_;
  Entries unswept_;
};

}  // namespace pagelend
