#include "files/images/image_mapper.h"

namespace pagelend::pager {

ImageMapper::ImageMapper(std::shared_ptr<Image> image, const Parts& parts)
    : image_(std::move(image)),
      quota_(parts.quota),
      memory_(parts.memory),
      space_(parts.space),
      loader_(parts.loader),
      status_(parts.status),
      catch_up_(parts.slicer, [this] { catch_up(); }),
      fill_(parts.slicer.timers(), [this] { fill(); }) {
  image_->add(*this);
  quota_.tenant().shared.insert(image_.get());
}

ImageMapper::~ImageMapper() {
  std::multiset<const void*>& shared = quota_.tenant().shared;
  shared.erase(shared.find(image_.get()));
  image_->remove(*this);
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

void ImageMapper::catch_up() {
  for (size_t done = 0; done < kSlicePages / 4 && !behind_.empty() && !loader_.paused();) {
    Area& rest = behind_.back();
    uintptr_t next = rest.range.start + kPageBytes - rest.offset % kPageBytes;
    if (image_->has(static_cast<PageIndex>(rest.offset / kPageBytes)))
      next = std::max(next, map_run(rest.range));
    done += (next - rest.range.start) / kPageBytes;
    rest = rest.within({next, rest.range.end});
    if (rest.range.empty()) behind_.pop_back();
  }
  if (!behind_.empty() && !loader_.paused()) catch_up_.ask();
}

// No punch can begin before this returns. If the kernel refuses, faults show that.
uintptr_t ImageMapper::map_run(Range range) {
  Range run{range.start, range.start};
  if (!loader_.is_worth_prefetching(range.start)) return run.end;
  for (PageRef page = space_.page_at(range.start);
       page && page.chunk->image == image_ && page->state == Page::State::absent &&
       image_->has(page.file_page());
       page = page.next()) {
    loader_.expect_mapping(page);
    run.end = page.range().end;
    image_->mapped(page.file_page());
  }
  if (const auto late = run.empty() ? nullptr : memory_.map_image(run).late) {
    for (PageRef page = space_.page_at(run.start); page && page.range().start < run.end;
         page = page.next())
      image_->keep_while(page.file_page(), late);
  }
  return run.end;
}

// A program that reads its index begins with its memory full of it. One that maps it would wait for
// each of those pages in turn, or with lines never get them. This takes no disk and evicts nothing.
void ImageMapper::fill() {
  constexpr size_t kMostUnderWay = 256;
  const auto pages = static_cast<PageIndex>(image_->files()->bytes() / kPageBytes);
  if (filled_ == pages || quota_.spare() < quota_.limit() / 16 + kMostUnderWay) return;
  fill_.start_in(200us);
  if (loader_.paused() || loader_.under_way() > kMostUnderWay / 2) return;
  std::vector<uintptr_t> addresses;
  for (size_t left = kMostUnderWay / 2; left > 0 && filled_ < pages; --left) {
    any_address(filled_++, [&](uintptr_t address) {
      addresses.push_back(address);
      return true;
    });
  }
  loader_.prefetch(addresses, Urgency::guess);
}

bool ImageMapper::maps(PageIndex index) const {
  return any_entry(index, [](PageRef /*page*/) { return true; });
}

void ImageMapper::go_on() {
  if (!behind_.empty()) catch_up_.ask();
}

void ImageMapper::grew() {
  if (!std::exchange(has_begun_filling_, true)) fill_.soon();
}

void ImageMapper::gone(PageIndex index) {
  any_entry(index, [this](PageRef page) {
    if (page->leaving) status_.count([](PagingCounters& counters) { ++counters.evicted_clean; });
    space_.residency().leave(page);
    return false;
  });
}

bool ImageMapper::hold(PageIndex index) {
  return !space_.residency().parked() && any_entry(index, [&](PageRef page) {
    Charge charge = page->use.is_shared != 0 ? quota_.try_charge(1) : Charge();
    if (charge.pages() == 0) return false;
    space_.residency().pay_for(page, Residency::Arrival::prefetched, charge);
    return true;
  });
}

// Its table may then have a page that the process has not, which costs it a fault.
bool ImageMapper::take_over(PageIndex index, bool is_demanded, Charge& charge) {
  if (loader_.paused() || space_.residency().parked()) return false;
  return any_address(index, [&](uintptr_t address) {
    const PageRef page = space_.page_at(address);
    if (!page || page.chunk->image != image_ || page.file_page() != index ||
        !(is_stored_only(page) || page->use.is_shared != 0)) {
      return false;
    }
    Charge own = quota_.try_take_over(charge);
    if (own.pages() == 0) return false;
    if (!page->resident()) loader_.expect_mapping(page);
    space_.residency().pay_for(
        page, is_demanded ? Residency::Arrival::demanded : Residency::Arrival::prefetched, own);
    return true;
  });
}

}  // namespace pagelend::pager
