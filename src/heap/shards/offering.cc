#include "heap/shards/offering.h"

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

bool Offering::offer(PageRef page) {
  if (!page || !is_stored_only(page) || page->use.ordered || page.chunk->image ||
      !stripes_.cover(page.origin()) ||
      page.range().within(stripes_.stripe_of(page.origin())).bytes() != kPageBytes) {
    return false;
  }
  const std::optional<uint8_t> source = source_of(page);
  if (!source) return false;
  offers_.offer(page.origin(), {.index = space_.stored(page).index,
                                .source = *source,
                                .lane = static_cast<uint8_t>(stripes_.lane_of(page.origin())),
                                .is_read_only = page.is_read_only()});
  return true;
}

std::optional<uint8_t> Offering::source_of(PageRef page) {
  const bool is_heap = page->source == Page::Source::scratch;
  if (is_heap && heap_) return heap_;
  const std::shared_ptr<Locators> locators = space_.stored(page).set.locators();
  const std::optional<uint8_t> source = locators ? offers_.number_of(locators) : std::nullopt;
  if (is_heap) heap_ = source;
  return source;
}

}  // namespace pagelend::pager
