#pragma once

#include "abi/sketch.h"
#include "core/owner/locators.h"

namespace pagelend {

/// The pages of a set that are fetched as pages of others, which were once seen to have the same
/// bytes. As in Locators, only the loop writes, and an alias is removed before its index gets other
/// content. The other page may have changed since, so each comes with the MAC of the right bytes.
class Aliases {
 public:
  static constexpr size_t kMostSets = 64;

  /// The MACs are under this.
  explicit Aliases(const Sketcher& sketcher) : sketcher_(sketcher) {}

  /// For any thread, and any index.
  std::optional<Locator> find(PageIndex index) const {
    const uint64_t page = pages_[index];
    if (page == 0) return std::nullopt;
    std::optional<Locator> found = sets_.at((page >> 32U) - 1)->find(static_cast<PageIndex>(page));
    if (found) found->alias = {index, &sketcher_, macs_[index]};
    return found;
  }

  bool has(PageIndex index) const { return pages_[index] != 0; }
  /// A number always stands for the same set.
  void add(PageIndex index, uint64_t mac, uint8_t number, std::shared_ptr<const Locators> set,
           PageIndex page) {
    if (!sets_.at(number)) sets_.at(number) = std::move(set);
    macs_.set(index, mac);
    pages_.set(index, (number + uint64_t{1}) << 32U | page);
  }
  void remove(PageIndex index) { pages_.set(index, 0); }
  size_t bytes() const { return sizeof sketcher_ + pages_.bytes() + macs_.bytes(); }

 private:
  const Sketcher sketcher_;
  std::array<std::shared_ptr<const Locators>, kMostSets> sets_;
  PublishedWords pages_;
  PublishedWords macs_;
};

}  // namespace pagelend
