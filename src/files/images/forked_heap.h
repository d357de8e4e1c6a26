#pragma once

#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// One aligned stretch of the addresses that a job's processes have inherited from each other.
///
/// A slot holds one content, so relatives that have the same slot at the same address have the same
/// page. The first to map the region's image binds each of its pages to a slot, and only a page
/// with that slot is ever mapped from there.
class ForkedRegion {
 public:
  ForkedRegion(Range range, Slots& slots, TableBudget::Account& tables)
      : range_(range), slots_(slots), tables_(tables) {}

  Range range() const { return range_; }
  /// The page's place in the image, if it has the slot that is bound there.
  std::optional<PageIndex> index_of(PageRef page) const;
  /// Binds to the process's slots the pages of `image` that are still unbound. The process's
  /// hooks wait at their gate from now until it maps the image.
  void bind(const std::shared_ptr<Image>& image, AddressSpace& space);

 private:
  friend class ForkedHeap;
  static constexpr Slots::Slot kUnbound = Slots::kFirstImported;

  void retire_bindings();
  /// False once no retired slot is left.
  bool release_some();

  Range range_;
  Slots& slots_;
  TableBudget::Account& tables_;
  std::weak_ptr<Image> image_;
  /// Each has a reference, so that it gets no other content while the image exists.
  std::vector<Slots::Slot> bound_;
  std::vector<Slots::Slot> retired_;
};

/// Lets a job's forked processes share the heap that they have inherited and do not write, in the
/// way that processes share a file: as a Content, which gets an image once two of them load it.
class ForkedHeap {
 public:
  ForkedHeap(Slicer& slicer, Slots& slots, TableBudget::Account& tables, size_t limit_pages);

  /// Whether a fork has shared the page, and it has not been written since.
  static bool is_inherited(PageRef page);
  const std::string& name() const { return name_; }
  /// Nothing unless it is inherited.
  std::optional<Content> content_of(PageRef page);

 private:
  void sweep();

  Slots& slots_;
  TableBudget::Account& tables_;
  /// No other job's content has a name that starts with this.
  std::string name_;
  size_t region_bytes_;
  std::map<uintptr_t, std::shared_ptr<ForkedRegion>> regions_;
  SlicedTask sweep_;
  Timer next_sweep_;
};

}  // namespace pagelend::pager
