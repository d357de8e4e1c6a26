#include "files/images/forked_heap.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <bit>

#include "os/fd.h"

namespace pagelend::pager {
namespace {

/// A region is about as large as the job's memory, so that a heap needs few images. Binding one
/// walks all its pages at once, which takes some milliseconds for the largest.
constexpr size_t kMinRegionBytes = size_t{16} << 20U;
constexpr size_t kMaxRegionBytes = size_t{4} << 30U;
constexpr Duration kSweepInterval = 1s;

// Images keep their names under the next daemon, so a count would not do.
std::string unique_name() {
  std::array<uint64_t, 2> number{};
  must(getrandom(number.data(), sizeof number, 0), "getrandom");
  return fmt::format("{}{:016x}{:016x}", Content::kForked, number[0], number[1]);
}

}  // namespace

std::optional<PageIndex> ForkedRegion::index_of(PageRef page) const {
  const size_t index = (page.origin() - range_.start) / kPageBytes;
  if (index >= bound_.size() || !ForkedHeap::is_inherited(page) || bound_[index] != page->slot)
    return std::nullopt;
  return static_cast<PageIndex>(index);
}

void ForkedRegion::bind(const std::shared_ptr<Image>& image, AddressSpace& space) {
  if (image_.lock() != image) {
    retire_bindings();
    image_ = image;
    bound_.assign(range_.bytes() / kPageBytes, kUnbound);
    tables_.add(bound_.size() * sizeof(Slots::Slot));
  }
  // What the process has written in lines gets slots of its own first.
  if (PageObserver* observer = space.residency().observer) observer->changing(range_);
  for (Chunk* chunk : space.table().overlapping(range_)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if (!range_.contains(page.origin()) || !ForkedHeap::is_inherited(page)) continue;
      Slots::Slot& slot = bound_[(page.origin() - range_.start) / kPageBytes];
      if (slot == kUnbound) slots_.retain(slot = page->slot);
    }
  }
}

void ForkedRegion::retire_bindings() {
  std::ranges::copy(std::exchange(bound_, {}), std::back_inserter(retired_));
}

bool ForkedRegion::release_some() {
  if (image_.expired()) retire_bindings();
  for (size_t left = kSlicePages; left > 0 && !retired_.empty(); --left, retired_.pop_back()) {
    if (retired_.back() != kUnbound) slots_.release(retired_.back());
    tables_.remove(sizeof(Slots::Slot));
  }
  if (retired_.empty()) retired_.shrink_to_fit();
  return !retired_.empty();
}

ForkedHeap::ForkedHeap(Slicer& slicer, Slots& slots, TableBudget::Account& tables,
                       size_t limit_pages)
    : slots_(slots),
      tables_(tables),
      name_(unique_name()),
      region_bytes_(
          std::clamp(std::bit_ceil(limit_pages * kPageBytes), kMinRegionBytes, kMaxRegionBytes)),
      sweep_(slicer, [this] { sweep(); }),
      next_sweep_(slicer.timers(), [this] { sweep_.ask(); }) {}

bool ForkedHeap::is_inherited(PageRef page) {
  return page.chunk->is_forked && page->equals_slot() && page->slot < Slots::kFirstImported &&
         !page->pinned;
}

std::optional<Content> ForkedHeap::content_of(PageRef page) {
  if (!is_inherited(page)) return std::nullopt;
  const uintptr_t start = round_down(page.origin(), region_bytes_);
  std::shared_ptr<ForkedRegion>& region = regions_[start];
  if (!region) {
    region = std::make_shared<ForkedRegion>(Range{start, start + region_bytes_}, slots_, tables_);
    if (!next_sweep_.running()) next_sweep_.start_in(kSweepInterval);
  }
  return Content{.name = fmt::format("{} {}", name_, start),
                 .pages = static_cast<PageIndex>(region_bytes_ / kPageBytes),
                 .forked = region};
}

// A region is forgotten once no process reads it and its image has gone.
void ForkedHeap::sweep() {
  if (std::ranges::any_of(regions_, [](const auto& entry) { return entry.second->release_some(); }))
    return sweep_.ask();
  std::erase_if(regions_, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->bound_.empty();
  });
  if (!regions_.empty()) next_sweep_.start_in(kSweepInterval);
}

}  // namespace pagelend::pager
