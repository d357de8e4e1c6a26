#include "files/images/image_mapper.h"

namespace pagelend::pager {

ImageMapper::ImageMapper(std::shared_ptr<Image> image, AddressSpace& space, Loader& loader,
                         Slicer& slicer, JobStatus& status)
    : image_(std::move(image)),
      space_(space),
      loader_(loader),
      status_(status),
      catch_up_(slicer, [this] { catch_up(); }) {
  image_->add(*this);
}

template <class Visit>
bool ImageMapper::any_address(PageIndex index, Visit visit) const {
  const uint64_t start = uint64_t{index} * kPageBytes;
  auto span = std::ranges::lower_bound(spans_, start + kPageBytes, {}, &Span::offset);
  while (span != spans_.begin() && std::prev(span)->reach > start) {
    --span;
    const uintptr_t address = span->range.start + (std::max(start, span->offset) - span->offset);
    if (span->range.contains(address) && visit(address)) return true;
  }
  return false;
}

template <class Visit>
bool ImageMapper::any_entry(PageIndex index, Visit visit) const {
  return any_address(index, [&](uintptr_t address) {
    const PageRef page = space_.table().find(address);
    return page && page->resident() && page.chunk->image == image_ && page.file_page() == index &&
           visit(page);
  });
}

void ImageMapper::set_areas(std::span<const Area> areas) {
  for (const Area& area : areas) {
    const auto contains = [&](uintptr_t address) { return area.range.contains(address); };
    if (!any_address(static_cast<PageIndex>(area.offset / kPageBytes), contains)) {
      behind_.push_back({.range = area.range, .offset = area.offset});
    }
  }
  spans_.clear();
  for (const Area& area : areas) spans_.push_back({area.range, area.offset});
  std::ranges::sort(spans_, {}, &Span::offset);
  uint64_t reach = 0;
  for (Span& span : spans_) span.reach = reach = std::max(reach, span.offset + span.range.bytes());
}

// It may be a while behind, so the loader looks at each page's entry again.
void ImageMapper::catch_up() {
  constexpr size_t kMostMapped = 64;
  size_t mapped = 0;
  for (size_t left = kSlicePages;
       left > 0 && mapped < kMostMapped && !behind_.empty() && !loader_.paused(); --left) {
    Area& rest = behind_.back();
    if (image_->has(static_cast<PageIndex>(rest.offset / kPageBytes))) {
      mapped += loader_.map_if_resident(rest.range.start) ? 1 : 0;
    }
    rest = rest.within({rest.range.start + kPageBytes - rest.offset % kPageBytes, rest.range.end});
    if (rest.range.empty()) behind_.pop_back();
  }
  if (!behind_.empty() && !loader_.paused()) catch_up_.ask();
}

void ImageMapper::go_on() {
  if (!behind_.empty()) catch_up_.ask();
}

// If the page never gets there, a fault shows that.
void ImageMapper::expect(PageIndex index, std::vector<ProcessMemory::AlsoMapped>& also) {
  if (loader_.paused()) return;
  any_address(index, [&](uintptr_t address) {
    const PageRef page = space_.page_at(address);
    if (page && page->state == Page::State::absent && page->source != Page::Source::zeros &&
        page.chunk->image == image_ && page.file_page() == index) {
      also.push_back(loader_.expect_mapping(page));
    }
    return false;
  });
}

void ImageMapper::gone(PageIndex index) {
  any_entry(index, [this](PageRef page) {
    if (page->leaving) status_.count([](PagingCounters& counters) { ++counters.evicted_clean; });
    space_.residency().leave(page);
    return false;
  });
}

bool ImageMapper::hold(PageIndex index, bool is_demanded) {
  const auto arrival = is_demanded ? Residency::Arrival::demanded : Residency::Arrival::prefetched;
  return any_entry(index, [&](PageRef page) {
    return page->use.is_shared != 0 && space_.residency().take_charge(page, arrival);
  });
}

}  // namespace pagelend::pager
