#include "heap/shards/offering.h"

#include "heap/images/image.h"

namespace pagelend::pager {

Offering::Offering(Timers& timers, AddressSpace& space, job::Stripes stripes, Offers& offers)
    : space_(space), stripes_(stripes), offers_(offers), offer_left_(timers, [this] {
        for (const uint64_t key : left_) offer(space_.table().at_key(key));
        left_.clear();
      }) {
  space_.offers = &offers_;
  space_.residency().on_leave = [this](PageRef page) {
    if (left_.empty()) offer_left_.soon();
    left_.push_back(page.key());
  };
}

Offering::~Offering() {
  space_.offers = nullptr;
  space_.residency().on_leave = nullptr;
}

bool Offering::offer_chunk_of(PageRef page) {
  if (!offer(page)) return false;
  for (PageRef each{page.chunk}; each; each = each.next()) offer(each);
  return true;
}

bool Offering::has_stale_sources() {
  const uint64_t version = space_.areas().version_of_images();
  if (images_.empty() || version == version_of_images_) return has_too_many_sources_;
  auto unused = images_;
  for (const Area& area : space_.areas().within(job::kEverywhere)) {
    if (area.image) unused.erase(area.image->pages().get());
  }
  if (unused.empty()) version_of_images_ = version;
  return has_too_many_sources_ || !unused.empty();
}

// A process may pay for a page of an image that it has not mapped yet.
bool Offering::offer(PageRef page) {
  if (!page || !(is_stored_only(page) || (page.chunk->image && page->resident())) ||
      page->use.ordered || !stripes_.cover(page.origin()) ||
      page.range().within(stripes_.stripe_of(page.origin())).bytes() != kPageBytes) {
    return false;
  }
  const std::optional<uint8_t> source = source_of(page);
  if (!source) return false;
  offers_.offer(page.origin(), {.index = space_.stored(page).index,
                                .source = *source,
                                .lane = static_cast<uint8_t>(stripes_.lane_of(page.origin())),
                                .is_read_only = page.is_read_only(),
                                .is_patched = page->source == Page::Source::scratch &&
                                              page->slot >= Patches::kFirstSlot});
  return true;
}

std::optional<uint8_t> Offering::source_of(PageRef page) {
  const bool is_heap = page->source == Page::Source::scratch;
  if (is_heap && heap_) return heap_;
  const std::shared_ptr<Image>& image = page.chunk->image;
  const Offers::Source wanted{space_.stored(page).set.locators(), image ? image->pages() : nullptr,
                              image};
  const std::optional<uint8_t> source = wanted.locators ? offers_.number_of(wanted) : std::nullopt;
  if (is_heap) heap_ = source;
  if (image && source) images_.insert(wanted.pages.get());
  has_too_many_sources_ |= wanted.locators && !source;
  return source;
}

}  // namespace pagelend::pager
