#include "ahead/prefetch/presence_marks.h"

#include "abi/span.h"

namespace pagelend::pager {
namespace {

using ahead::Presence;
using ahead::PresenceMap;

constexpr Range kCovered{0, PresenceMap::kEntries << PresenceMap::kLeafBits};
constexpr uintptr_t kLeafBytes = uintptr_t{1} << PresenceMap::kLeafBits;
/// Beyond this, reviewing everything is no more work.
constexpr size_t kMaxUnreviewed = 4096;

}  // namespace

PresenceMarks::PresenceMarks(Slicer& slicer, AddressSpace& space)
    : space_(space),
      file_(ahead::kFileName, sizeof(PresenceMap), F_SEAL_FUTURE_WRITE),
      map_(*file_.at<PresenceMap>(0)),
      unreviewed_{kCovered},
      mark_some_(slicer, [this] { mark_some(); }) {
  space_.residency().presence = this;
  mark_some_.ask();
}

void PresenceMarks::doubt(uintptr_t address) {
  const uintptr_t start = round_down(address, kOsPageBytes);
  if (map_.at(start) == Presence::present) set({start, start + kOsPageBytes}, Presence::unknown);
}

void PresenceMarks::mark(Range page, bool is_present) {
  set(page, is_present ? Presence::present : Presence::absent);
}

void PresenceMarks::review(Range range) {
  set(range, Presence::unknown);
  unreviewed_.push_back(range);
  if (unreviewed_.size() > kMaxUnreviewed) unreviewed_ = {kCovered};
  mark_some_.ask();
}

// What lies beyond the last leaf stays unknown.
void PresenceMarks::set(Range range, Presence presence) {
  range = range.within(kCovered);
  for (Range part; !range.empty(); range.start = part.end) {
    part = range.within({0, round_down(range.start, kLeafBytes) + kLeafBytes});
    std::atomic<uint16_t>& leaf = map_.directory[PresenceMap::entry_of(part.start)];
    if (presence == Presence::unknown && leaf != 0 && part.bytes() == kLeafBytes)
      spare_leaves_.push_back(leaf.exchange(0));
    if (presence != Presence::unknown && leaf == 0) leaf = new_leaf();
    if (leaf == 0) continue;
    auto& bytes = map_.leaves[leaf];
    for (uintptr_t at = part.start; at < part.end; at += kOsPageBytes) {
      std::atomic<uint8_t>& byte = bytes[PresenceMap::byte_of(at)];
      const unsigned shift = PresenceMap::shift_of(at);
      byte.store((byte & ~(3U << shift)) | static_cast<unsigned>(presence) << shift,
                 std::memory_order_relaxed);
    }
  }
}

uint16_t PresenceMarks::new_leaf() {
  if (spare_leaves_.empty()) return leaves_ < PresenceMap::kLeaves ? leaves_++ : 0;
  const uint16_t leaf = spare_leaves_.back();
  spare_leaves_.pop_back();
  for (std::atomic<uint8_t>& byte : map_.leaves[leaf]) byte.store(0, std::memory_order_relaxed);
  return leaf;
}

// Where a file has no chunk, it has never been touched.
void PresenceMarks::mark_some() {
  for (size_t left = kSliceChunks; left > 0 && !unreviewed_.empty(); --left) {
    Range& range = unreviewed_.front();
    const Range slice = space_.first_slice_of_pages(range);
    for (const Area& area : space_.areas().within(slice)) {
      if (!area.file) continue;
      left = 1;
      set(area.range, Presence::absent);
    }
    for (Chunk* chunk : space_.table().overlapping_as_they_are(slice)) {
      left = 1;
      for (PageRef page{chunk}; page && !chunk->is_folded(); page = page.next()) {
        if (page->resident() || page->source != Page::Source::zeros)
          mark(page.range(), page->resident() && !page->leaving);
      }
    }
    range.start = slice.end;
    if (range.empty()) unreviewed_.pop_front();
  }
  if (!unreviewed_.empty()) mark_some_.ask();
}

}  // namespace pagelend::pager
