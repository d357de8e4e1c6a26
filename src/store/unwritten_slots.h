#pragma once

#include <tsl/robin_map.h>

#include <memory>

#include "core/owner/page_set.h"

namespace pagelend {

/// Stands between a front door and the owner, which may see a page only once it is on disk. Until
/// then, fetches are answered from here and evictions are remembered.
class UnwrittenSlots : public PageSet {
 public:
  explicit UnwrittenSlots(std::unique_ptr<PrivateSet> set) : set_(std::move(set)) {}

  /// The slot's content, which is about to be written. The front door has the page too, until it
  /// calls `evicted`.
  void hold(PageIndex slot, Frame frame);
  /// Empty unless the slot is held.
  Frame held(PageIndex slot) const;
  bool holds(PageIndex slot) const { return held_near_[near(slot)] != 0 && held_.contains(slot); }
  /// The slot is on disk now. Does nothing unless it is held.
  /// One that `is_shared` by a fork is lent even if it has been fetched, since others lack it.
  void written(PageIndex slot, bool is_shared = false);

  /// As in PrivateSet.
  void on_disk(PageIndex slot) { set_->on_disk(slot, 1); }
  void forget(PageIndex slot);

  void fetch(PageIndex slot, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex slot) override;
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override;
  std::shared_ptr<Locators> locators() override { return set_->locators(); }
  void fetched_by_shards(std::span<const ShardFetch> fetches) override {
    set_->fetched_by_shards(fetches);
  }
  bool wants_bytes(PageIndex slot) override { return !holds(slot) && set_->wants_bytes(slot); }
  void evicted(PageIndex slot, Frame frame, Age age) override;
  void at_home(PageIndex slot) override { set_->at_home(slot); }
  size_t lent_pages() const override { return set_->lent_pages(); }

 private:
  struct Held {
    Frame frame;
    bool evicted = false;
    Age age = 0;
  };

  /// Slots are written in turn, so few of these groups have any that are held.
  static size_t near(PageIndex slot) { return slot / 128 % kGroups; }
  void drop(PageIndex slot) { held_near_[near(slot)] -= held_.erase(slot); }

  static constexpr size_t kGroups = 512;
  std::unique_ptr<PrivateSet> set_;
  /// It spares most looks into the table, each of which misses the processor's cache.
  std::array<uint32_t, kGroups> held_near_{};
  tsl::robin_map<PageIndex, Held, Hash> held_;
};

}  // namespace pagelend
