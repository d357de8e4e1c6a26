#include "ahead/lines/absence_marks.h"

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

/// Beyond this, reviewing everything is no more work.
constexpr size_t kMaxUnreviewed = 65536;

}  // namespace

AbsenceMarks::AbsenceMarks(Slicer& slicer, const ProcessHandle& process, AddressSpace& space,
                           lines::SharedWindow& window)
    : pagemap_(open_pagemap(process)),
      space_(space),
      window_(window),
      mark_some_(slicer, [this] { mark_some(); }) {
  must(pagemap_.get(), "cannot open a job's pagemap");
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
    const Range slice = space_.first_slice(range);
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
// by a load.
void AbsenceMarks::mark(Chunk& chunk, Range part) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62U;
  std::array<uint64_t, Chunk::kMaxBytes / kOsPageBytes> room;  // NOLINT(*-member-init)
  const std::span entries = std::span(room).first(part.bytes() / kOsPageBytes);
  const bool is_read_only = PageRef{&chunk}.is_read_only();
  bool has_asked = false;
  for (size_t i = 0; i < entries.size(); ++i) {
    const Range half{part.start + i * kOsPageBytes, part.start + (i + 1) * kOsPageBytes};
    if (!is_stored_only({&chunk, (half.start - chunk.origin) / kPageBytes})) continue;
    if (!is_read_only && !std::exchange(has_asked, true) &&
        pread(pagemap_.get(), entries.data(), entries.size_bytes(),
              static_cast<off_t>(part.start / kOsPageBytes * sizeof(uint64_t))) !=
            static_cast<ssize_t>(entries.size_bytes())) {
      return;
    }
    if (is_read_only || (entries[i] & kPresentOrSwapped) == 0) window_.mark_absent(half);
  }
}

}  // namespace pagelend::pager
