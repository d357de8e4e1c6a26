#include "pager/paging/failed_unmaps.h"

namespace pagelend::pager {
namespace {

using State = job::LayoutCall::State;
using Status = ProcessMemory::Status;

bool any_overlaps(std::span<const Range> ranges, Range range) {
  return std::ranges::any_of(ranges, [range](Range each) { return each.overlaps(range); });
}

}  // namespace

bool FailedUnmaps::is_watched(Range range) {
  if (was_busy_) return false;
  const Status status = memory_.status_at(range);
  was_busy_ = status == Status::busy;
  return status == Status::failed || status == Status::done;
}

// One hole that no later event explains shows a success. Where a later unmap has left the memory
// watched, both may have failed.
std::vector<Range> FailedUnmaps::watched_parts(Range unmapped, const Others& others) {
  const auto is_whole = [this](Range part) {
    return is_watched({part.start, part.start + kOsPageBytes}) &&
           is_watched({part.end - kOsPageBytes, part.end});
  };
  AreaMap own;
  for (const Area& area : space_.areas().within(unmapped)) own.put({.range = area.range});
  for (const Range range : others.filled) own.erase(range);
  AreaMap quiet = own;
  for (const Range range : others.left_after) quiet.erase(range);
  std::vector<Range> parts;
  for (const Area& area : quiet.within(unmapped)) {
    if (!is_whole(area.range)) return {};
    parts.push_back(area.range);
  }
  for (const Range range : others.left_after) {
    if (!parts.empty()) break;
    for (const Area& area : own.within(range)) {
      if (std::ranges::count(others.moved_after, range) > 0 || is_whole(area.range))
        parts.push_back(area.range);
    }
  }
  return parts;
}

bool FailedUnmaps::cannot_have_grown(Range part, const Others& others) {
  if (!others.may_grow_unseen && part.within(job::kWithoutRawGrowth) == part) return true;
  const Range below{part.start - kOsPageBytes, part.start};
  return !any_overlaps(others.filled, below) && !any_overlaps(others.left_before, below) &&
         !any_overlaps(others.left_after, below) && !is_watched(below);
}

// A page that has never been stored leaves the process as soon as the agent takes its order.
bool FailedUnmaps::has_bytes_elsewhere(Range part) const {
  const auto stores = [](const Chunk* chunk) {
    return chunk->is_folded() || std::ranges::any_of(chunk->pages, [](const Page& page) {
             return page.source != Page::Source::zeros || page.use.ordered;
           });
  };
  return std::ranges::any_of(space_.table().overlapping_as_they_are(part), stores) ||
         std::ranges::any_of(space_.areas().within(part),
                             [](const Area& area) { return area.file || area.image; });
}

// Nothing is read meanwhile, so the last look shows that none has met an event that is not known.
UnmapOutcome FailedUnmaps::judge(Range unmapped, const Others& others, State hook) {
  // Each move is followed by an unmap of the addresses that it has left untouched.
  if (std::ranges::count(others.left_before, unmapped) > 0 && !has_bytes_elsewhere(unmapped))
    return UnmapOutcome::done;
  was_busy_ = false;
  const std::vector<Range> parts = watched_parts(unmapped, others);
  const auto is_proof = [&](Range part) { return cannot_have_grown(part, others); };
  const bool has_failed =
      hook != State::none || (others.are_complete && std::ranges::any_of(parts, is_proof));
  if (was_busy_ || memory_.has_event()) return UnmapOutcome::undecided;
  if (parts.empty()) return UnmapOutcome::done;
  if (hook == State::under_way || others.is_growing) return UnmapOutcome::undecided;
  if (has_failed) return UnmapOutcome::failed;
  // Memory that has no area keeps its present pages and gets zeros for the others, which is right
  // after either.
  return has_bytes_elsewhere(unmapped) ? UnmapOutcome::unknown : UnmapOutcome::done;
}

}  // namespace pagelend::pager
