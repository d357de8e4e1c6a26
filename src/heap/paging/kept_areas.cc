#include "heap/paging/kept_areas.h"

#include "heap/images/image.h"
#include "heap/paging/chunk_content.h"

namespace pagelend::pager {

kept::Area fields_of(const Area& area) {
  return {.start = area.range.start,
          .end = area.range.end,
          .offset = area.offset,
          .file = area.file ? area.file->record() : 0,
          .image = area.image ? area.image->record() : 0,
          .shared = area.shared,
          .writable = area.writable,
          .wiped_on_fork = area.wiped_on_fork,
          .omitted_on_fork = area.omitted_on_fork,
          .is_unconfirmed = area.is_unconfirmed};
}

Area area_of(const kept::Area& fields) {
  return {.range = {fields.start, fields.end},
          .offset = fields.offset,
          .shared = fields.shared,
          .writable = fields.writable,
          .wiped_on_fork = fields.wiped_on_fork,
          .omitted_on_fork = fields.omitted_on_fork,
          .is_unconfirmed = fields.is_unconfirmed};
}

// The areas on both sides may have been cut or joined.
void KeptAreas::follow(const AreaMap& areas, Range range) {
  if (const Area* below = areas.find(range.start - 1)) range.start = below->range.start;
  if (const Area* above = areas.find(range.end)) range.end = above->range.end;
  std::vector<Entry> fresh;
  for (const Area& area : areas.within(range)) {
    fresh.push_back({area.file, area.image, {owner_, fields_of(area)}});
  }
  for (auto old = entries_.upper_bound(range.start);
       old != entries_.end() && old->second.record->start < range.end;) {
    old = entries_.erase(old);
  }
  for (Entry& entry : fresh) entries_.emplace(entry.record->end, std::move(entry));
}

}  // namespace pagelend::pager
