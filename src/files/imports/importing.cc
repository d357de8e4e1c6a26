#include "files/imports/importing.h"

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
      if ((page->state == Page::State::absent && !page->pinned && !page->incomplete) ||
          !page.range().overlaps(range))
        continue;
      end_at(page.range().start);
      start = page.range().end;
    }
  }
  end_at(range.end);
  return longest;
}

}  // namespace

Importing::Importing(AddressSpace& space, std::shared_ptr<Imports::Imported> file, Range buffer,
                     uint64_t offset)
    : space_(space), file_(std::move(file)), buffer_(buffer) {
  Import& import = file_->import;
  if (buffer.bytes() > job::ImportResult::kMaxBytes || offset > import.file_bytes() ||
      buffer.bytes() > import.file_bytes() - offset || offset % kOsPageBytes != import.shift() ||
      !is_anonymous(space.areas(), buffer)) {
    return;
  }
  const Range part = longest_absent(space.table(), buffer);
  if (part.bytes() < job::ImportResult::kMinBytes / 2) return;
  const uint64_t position = offset - import.shift() + (part.start - buffer.start);
  part_ = part;
  origin_ = part.start - position % kPageBytes;
  first_ = static_cast<PageIndex>(position / kPageBytes);
  end_ = static_cast<PageIndex>(first_ + round_up(part.end - origin_, kPageBytes) / kPageBytes);
  for (PageIndex index = first_; index < end_; ++index) import.retain(index);
}

Importing::~Importing() {
  for (PageIndex index = first_; index < end_; ++index) file_->import.release(index);
}

bool Importing::lacks_copies() const {
  PageIndex index = first_;
  while (index < end_ && file_->import.has_written_copy(index)) ++index;
  return index < end_;
}

void Importing::make_copies(std::function<void()> done) {
  copy_.emplace(file_->import, first_, end_, std::move(done));
}

// A page that was resident when the copies were begun has none, and may have left since.
job::ImportResult Importing::carry_out(size_t room_pages) {
  const auto address_of = [this](PageIndex index) {
    return origin_ + (index - first_) * kPageBytes;
  };
  Range part{part_.start, part_.start};
  for (PageIndex start = first_, index = first_; index < end_; ++index) {
    if (!file_->import.has_written_copy(index)) start = index + 1;
    const Range run = part_.within({address_of(start), address_of(index + 1)});
    if (!run.empty() && run.bytes() > part.bytes()) part = run;
  }
  if (part.empty()) return {};
  const auto passed = static_cast<PageIndex>((part.start - origin_) / kPageBytes);
  space_.refer_to_slots(part, address_of(first_ + passed), file_->first + first_ + passed);
  return {.skipped = (part.start - buffer_.start) / kOsPageBytes,
          .imported = part.bytes() / kOsPageBytes,
          .fitting = std::min(room_pages * kPageBytes, part.bytes()) / kOsPageBytes};
}

}  // namespace pagelend::pager
