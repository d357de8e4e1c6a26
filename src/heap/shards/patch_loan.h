#pragma once

#include "heap/shards/desk.h"
#include "store/patches.h"

namespace pagelend::pager {

/// A copy of a page's patch, for the shard that is to fetch its base. Only the loop can read
/// patches, so it orders every such page. Destroy it only once that order has ended.
class PatchLoan {
 public:
  /// One of the commons' places must be vacant, and the slot must have a base.
  PatchLoan(std::shared_ptr<ShardCommons> commons, Patches& patches, Patches::Slot slot)
      : commons_(std::move(commons)), patches_(patches), number_(commons_->vacant_patches.back()) {
    commons_->vacant_patches.pop_back();
    place().base = patches_.lend(slot, place().rebuild);
    place().rebuild.sketcher = &commons_->sketcher;
  }
  PatchLoan(const PatchLoan&) = delete;
  PatchLoan& operator=(const PatchLoan&) = delete;
  ~PatchLoan() {
    patches_.end_loan(place().base);
    commons_->vacant_patches.push_back(number_);
  }

  PageIndex number() const { return number_; }
  void installed() { patches_.watch_rebuilt(place().rebuild, place().base); }

 private:
  LentPatch& place() { return commons_->patches.at(number_); }

  std::shared_ptr<ShardCommons> commons_;
  Patches& patches_;
  PageIndex number_;
};

}  // namespace pagelend::pager
