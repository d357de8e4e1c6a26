#include "pager/files/importing.h"

namespace pagelend::pager {
namespace {

bool is_anonymous(const AreaMap& areas, Range range) {
  size_t bytes = 0;
  for (const Area& area : areas.within(range))
    bytes += area.file || area.image ? 0 : area.range.bytes();
  return bytes == range.bytes();
}

Range longest_absent(PageTable& table, Range range) {
  Range longest{range.start, range.start};
  uintptr_t start = range.start;
  const auto end_at = [&](uintptr_t end) {
    if (end > start && end - start > longest.bytes()) longest = {start, end};
  };
  for (Chunk* chunk : table.overlapping(range)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if ((page->state == Page::State::absent && !page->pinned) || !page.range().overlaps(range))
        continue;
      end_at(page.range().start);
      start = page.range().end;
    }
  }
  end_at(range.end);
  return longest;
}

}  // namespace

job::ImportResult import_into(AddressSpace& space, Imports::Imported& file, Range range,
                              uint64_t offset, size_t room_pages) {
  Import& import = file.import;
  if (!import.is_open() || range.bytes() > job::ImportResult::kMaxBytes ||
      offset > import.file_bytes() || range.bytes() > import.file_bytes() - offset ||
      offset % kOsPageBytes != import.shift() || !is_anonymous(space.areas(), range)) {
    return {};
  }
  const Range part = longest_absent(space.table(), range);
  if (part.bytes() < job::ImportResult::kMinBytes / 2) return {};
  const size_t fitting = std::min(room_pages * kPageBytes, part.bytes());
  const uint64_t position = offset - import.shift() + (part.start - range.start);
  const uintptr_t origin = part.start - position % kPageBytes;
  const auto first = static_cast<PageIndex>(position / kPageBytes);
  import.use(first, static_cast<PageIndex>(round_up(part.end - origin, kPageBytes) / kPageBytes));
  space.refer_to_slots(part, origin, file.first + first);
  return {.skipped = (part.start - range.start) / kOsPageBytes,
          .imported = part.bytes() / kOsPageBytes,
          .fitting = fitting / kOsPageBytes};
}

}  // namespace pagelend::pager
