#include "heap/paging/unwatched_moves.h"

namespace pagelend::pager {
namespace {

using Status = ProcessMemory::Status;

// The kernel may join the moved mapping to a watched neighbour, and then takes the watch off both.
// The areas are watched from the far end, so that a second call finds its way to those still left.
// One that the kernel refuses has been unmapped, and an event will say so.
bool watch_neighbours(const AreaMap& areas, ProcessMemory& memory, uintptr_t edge, bool below,
                      Range left) {
  std::vector<Range> lost;
  for (;;) {
    const Range half = below ? Range{edge - kOsPageBytes, edge} : Range{edge, edge + kOsPageBytes};
    const Area* area = areas.find(half.start);
    if (area == nullptr || area->file || left.overlaps(half)) break;
    const Status status = memory.status_at(half);
    if (status == Status::busy) return false;
    if (status != Status::unmapped) break;
    lost.push_back(area->range.within(below ? Range{0, edge} : Range{edge, UINTPTR_MAX}));
    edge = below ? area->range.start : area->range.end;
  }
  return std::all_of(lost.rbegin(), lost.rend(),
                     [&](Range range) { return memory.watch(range).has_value(); });
}

}  // namespace

std::optional<bool> watch_moved(AddressSpace& space, ProcessMemory& memory, Range from,
                                uintptr_t to) {
  if (!watch_neighbours(space.areas(), memory, to, true, from) ||
      !watch_neighbours(space.areas(), memory, to + from.bytes(), false, from)) {
    return std::nullopt;
  }
  for (const Area& area : space.areas().within(from)) {
    if (area.file) return false;
    const uintptr_t start = to + (area.range.start - from.start);
    const std::optional<bool> is_watched = memory.watch({start, start + area.range.bytes()});
    if (is_watched != true) return is_watched;
  }
  for (Chunk* chunk : space.table().overlapping(from)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if (page->state == Page::State::clean && page.range().overlaps(from)) space.make_dirty(page);
    }
  }
  return true;
}

}  // namespace pagelend::pager
