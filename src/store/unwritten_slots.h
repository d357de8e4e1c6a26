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
  void hold(PageIndex slot, Frame frame) { held_[slot] = {std::move(frame)}; }
  /// Empty unless the slot is held.
  Frame held(PageIndex slot) const;
  /// The table never shrinks, so even a look into an empty one misses the processor's cache.
  bool holds(PageIndex slot) const { return !held_.empty() && held_.contains(slot); }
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

  std::unique_ptr<PrivateSet> set_;
  tsl::robin_map<PageIndex, Held, Hash> held_;
};

}  // namespace pagelend
