#include "heap/paging/address_space.h"

namespace pagelend::pager {
namespace {

/// Where the chunk belongs, if the daemon has died in the middle of moving it.
uintptr_t origin_of(const kept::Chunk& chunk, const std::vector<kept::Found<kept::Event>>& events) {
  for (const auto& move : events) {
    const Range moving{move->start + move->moved_bytes, move->start + move->moving_bytes};
    if (moving.contains(chunk.origin + chunk.start)) return chunk.origin - move->start + move->to;
  }
  return chunk.origin;
}

}  // namespace

void AddressSpace::inherit(const kept::Found<kept::Space>& earlier,
                           const FindContent& find_content) {
  *record_ = *earlier;
  for (const auto& found : earlier.all<kept::Area>()) {
    Area area = area_of(*found);
    if (area.is_unconfirmed) {
      mark_unconfirmed(area.range);
      continue;
    }
    find_content(*found, area);
    put(std::move(area));
  }
  auto moves = earlier.all<kept::Event>();
  std::erase_if(moves, [](const auto& event) { return event->moving_bytes == event->moved_bytes; });
  auto chunks = earlier.all<kept::Chunk>();
  std::ranges::stable_partition(chunks, [](const auto& chunk) { return chunk->is_backup; });
  for (const auto& chunk : chunks) inherit_chunk(chunk, origin_of(*chunk, moves));
  if (!has_room()) throw std::runtime_error("its tables are too large for the node");
}

void AddressSpace::tell_sets_of_resident() {
  for (Chunk* chunk : table_.overlapping_as_they_are(job::kEverywhere)) {
    if (chunk->is_folded()) continue;
    for (PageRef page{chunk}; page; page = page.next()) {
      if (!page->resident() || page->source == Page::Source::zeros) continue;
      const auto [set, index] = stored(page);
      set.at_home(index);
    }
  }
}

// A dirty page's slot only served to find its changes. An image starts empty.
void AddressSpace::inherit_chunk(const kept::Found<kept::Chunk>& earlier, uintptr_t origin) {
  const Range range{origin + earlier->start, origin + earlier->end};
  if (!table_.overlapping_as_they_are(range).empty()) return;
  const Area* area = areas_.find(range.start);
  if (area == nullptr) throw std::runtime_error("some of its pages have no mapping");
  std::vector<Page> pages = pages_of(earlier.tail(), earlier->entry_bytes);
  for (Page& page : pages) {
    if (page.state == Page::State::dirty) page.source = Page::Source::zeros;
    if (page.state == Page::State::loading || area->image) page.state = Page::State::absent;
    slots_.expect(page.slot);
  }
  for (const Page& page : pages) {
    if ((page.source == Page::Source::file) != bool(area->file) ||
        (page.source == Page::Source::scratch && !slots_.has(page.slot))) {
      throw std::runtime_error("a page of it is missing");
    }
  }
  const Chunk model{.origin = origin,
                    .pages = pages,
                    .file = area->file,
                    .image = area->image,
                    .file_page = static_cast<PageIndex>(area->within(range).offset / kPageBytes)};
  Chunk& chunk = table_.copy(model, range);
  for (PageRef page{&chunk}; page; page = page.next()) take_over(page, &Residency::inherit);
  if (earlier->entry_bytes < sizeof(Page)) table_.fold(chunk);
}

}  // namespace pagelend::pager
