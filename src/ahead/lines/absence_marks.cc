#include "ahead/lines/absence_marks.h"

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

/// Beyond this, reviewing everything is no more work.
constexpr size_t kMaxUnreviewed = 65536;

std::shared_ptr<Fd> open_unless_hung(const ProcessHandle& process) {
  const auto open = [process] { return std::make_shared<Fd>(open_pagemap(process)); };
  return MappingLock(MappingLock::kLongPatience).attempt(open).now.value_or(std::make_shared<Fd>());
}

std::vector<uint64_t> read_entries(const Fd& pagemap, Range range) {
  std::vector<uint64_t> entries(range.bytes() / kOsPageBytes);
  const size_t bytes = entries.size() * sizeof(uint64_t);
  const auto offset = static_cast<off_t>(range.start / kOsPageBytes * sizeof(uint64_t));
  if (std::cmp_not_equal(pread(pagemap.get(), entries.data(), bytes, offset), bytes)) return {};
  return entries;
}

}  // namespace

AbsenceMarks::AbsenceMarks(Slicer& slicer, const ProcessHandle& process, AddressSpace& space,
                           lines::SharedWindow& window)
    : pagemap_(open_unless_hung(process)),
      space_(space),
      window_(window),
      mark_some_(slicer, [this] { mark_some(); }) {
  must(pagemap_->get(), "cannot open a job's pagemap");
  review(job::kEverywhere);
}

void AbsenceMarks::review(Range range) {
  unreviewed_.push_back(range);
  if (unreviewed_.size() > kMaxUnreviewed) unreviewed_ = {job::kEverywhere};
  mark_some_.ask();
}

void AbsenceMarks::set_current(bool is_current) {
  if (std::exchange(is_current_, is_current) == is_current) return;
  window_.window().is_current = is_current ? 1 : 0;
  if (is_current && !unreviewed_.empty()) mark_some_.ask();
}

void AbsenceMarks::mark_some() {
  if (!is_current_) return;
  // A single page counts for more than its size, since it must be searched for.
  for (size_t bytes = 0; bytes < kSliceChunks * Chunk::kMaxBytes && !unreviewed_.empty();) {
    Range& range = unreviewed_.front();
    const Range slice = space_.first_slice_of_pages(range);
    for (const Area& area : space_.areas().within(slice)) mark(area);
    bytes += std::max(slice.bytes(), Chunk::kMaxBytes / 8);
    range.start = slice.end;
    if (range.empty()) unreviewed_.pop_front();
  }
  if (!unreviewed_.empty()) mark_some_.ask();
}

// Where a file has no chunk, it has never been touched.
void AbsenceMarks::mark(const Area& area) {
  uintptr_t untouched = area.range.start;
  for (Chunk* chunk : space_.table().overlapping(area.range)) {
    const Range part = chunk->range.within(area.range);
    if (area.file) window_.mark_absent({untouched, part.start});
    untouched = part.end;
    mark(*chunk, part);
  }
  if (area.file) window_.mark_absent({untouched, area.range.end});
}

// Half of a page may have stayed behind its eviction, or have come before its load was given up.
// That half is newer than the stored copy, so the kernel is asked. What it lacks now can come only
// by a load. What the kernel cannot tell of in time stays unmarked, and faults as usual.
void AbsenceMarks::mark(Chunk& chunk, Range part) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62U;
  const bool is_read_only = PageRef{&chunk}.is_read_only();
  std::optional<std::vector<uint64_t>> entries;
  for (size_t i = 0; i < part.bytes() / kOsPageBytes; ++i) {
    const Range half{part.start + i * kOsPageBytes, part.start + (i + 1) * kOsPageBytes};
    if (!is_stored_only({&chunk, (half.start - chunk.origin) / kPageBytes})) continue;
    if (!is_read_only && !entries) {
      entries = lock_.attempt([file = pagemap_, part] { return read_entries(*file, part); }).now;
      if (!entries || entries->empty()) return;
    }
    if (!entries || ((*entries)[i] & kPresentOrSwapped) == 0) window_.mark_absent(half);
  }
}

}  // namespace pagelend::pager
