#include "heap/paging/failed_unmaps.h"

#include <set>

namespace pagelend::pager {
namespace {

using State = job::LayoutCall::State;
using Status = ProcessMemory::Status;

using Event = FailedUnmaps::Others::Event;

/// Cuts the range so that each event has all of a piece or none of it.
std::vector<Range> pieces_of(Range range, std::span<const Event> events) {
  std::set<uintptr_t> ends{range.end};
  for (const Event& event : events) {
    for (const uintptr_t end : {event.from.start, event.from.end}) {
      if (range.start < end && end < range.end) ends.insert(end);
    }
  }
  std::vector<Range> pieces;
  pieces.reserve(ends.size());
  for (const uintptr_t end : ends) pieces.push_back({std::exchange(range.start, end), end});
  return pieces;
}

// A page that has never been stored leaves the process as soon as the agent takes its order.
bool has_stored_pages(const Chunk* chunk) {
  return chunk->is_folded() || std::ranges::any_of(chunk->pages, [](const Page& page) {
           return page.source != Page::Source::zeros || page.use.ordered;
         });
}

}  // namespace

bool FailedUnmaps::is_watched(Range range) {
  if (was_busy_) return false;
  const Status status = memory_.status_at(range);
  was_busy_ = status == Status::busy;
  return status == Status::failed || status == Status::done;
}

bool FailedUnmaps::is_whole(Range part) {
  return is_watched({part.start, part.start + kOsPageBytes}) &&
         is_watched({part.end - kOsPageBytes, part.end});
}

// An unmap that the kernel never told of may have made a hole in one that has failed.
std::vector<Range> FailedUnmaps::surviving_end(const std::vector<Area>& areas,
                                               const Others& others) {
  const uintptr_t start = areas.front().range.start;
  const uintptr_t end = areas.back().range.end;
  if (!others.are_complete || !has_bytes_elsewhere({start, end})) return {};
  for (const Range half : {Range{start, start + kOsPageBytes}, Range{end - kOsPageBytes, end}}) {
    if (is_watched(half) && cannot_have_come(half, others)) return {half};
  }
  return {};
}

// A hole that no later event explains shows a success, unless an end has survived. Each later unmap
// may have failed too, so any piece of those can be all that is left. Only watched memory causes
// the event of a move.
std::vector<Range> FailedUnmaps::watched_parts(Range unmapped, const Others& others) {
  AreaMap own;
  for (const Area& area : space_.areas().within(unmapped)) own.put({.range = area.range});
  for (const Range range : others.overtaken) own.erase(range);
  std::vector<Range> parts;
  for (const Event& move : others.after) {
    if (move.to.empty()) continue;
    for (const Area& area : own.within(move.from)) parts.push_back(area.range);
    own.erase(move.from);
    own.erase(move.to);
  }
  if (!others.grown.empty()) own.erase(others.grown);
  AreaMap quiet = own;
  for (const Event& event : others.after) quiet.erase(event.from);
  for (const Area& area : quiet.within(unmapped)) {
    if (!is_whole(area.range)) return surviving_end(quiet.within(unmapped), others);
    parts.push_back(area.range);
  }
  if (!parts.empty()) return parts;
  for (const Area& area : own.within(unmapped)) {
    for (const Range piece : pieces_of(area.range, others.after)) {
      if (is_whole(piece)) parts.push_back(piece);
    }
  }
  return parts;
}

// The unmap may be late, and so older than a move that was told before it.
bool FailedUnmaps::cannot_have_come(Range part, const Others& others) {
  if (std::ranges::any_of(others.before, [part](Event each) { return each.to.overlaps(part); }))
    return false;
  if (!others.may_grow_unseen && part.within(job::kWithoutRawGrowth) == part) return true;
  const Range below{part.start - kOsPageBytes, part.start};
  const auto meets = [below](Event each) {
    return each.from.overlaps(below) || each.to.overlaps(below);
  };
  return std::ranges::none_of(others.before, meets) && std::ranges::none_of(others.after, meets) &&
         !others.grown.overlaps(below) && !is_watched(below);
}

bool FailedUnmaps::has_bytes_elsewhere(Range part) const {
  return std::ranges::any_of(space_.table().overlapping_as_they_are(part), has_stored_pages) ||
         std::ranges::any_of(space_.areas().within(part),
                             [](const Area& area) { return area.file != nullptr; });
}

void FailedUnmaps::mark_stored(Range unmapped) {
  for (const Area& area : space_.areas().within(unmapped)) {
    if (area.file) space_.mark_unconfirmed(area.range);
  }
  for (const Chunk* chunk : space_.table().overlapping_as_they_are(unmapped)) {
    if (has_stored_pages(chunk)) space_.mark_unconfirmed(chunk->range.within(unmapped));
  }
}

// Nothing is read meanwhile, so the last look shows that none has met an event that is not known.
UnmapOutcome FailedUnmaps::judge(Range unmapped, const Others& others, State hook) {
  // Each move is followed by an unmap of the addresses that it has left untouched.
  if (std::ranges::count(others.before, unmapped, &Event::from) > 0 &&
      !has_bytes_elsewhere(unmapped))
    return UnmapOutcome::done;
  was_busy_ = false;
  const std::vector<Range> parts = watched_parts(unmapped, others);
  const auto is_proof = [&](Range part) { return cannot_have_come(part, others); };
  const bool has_failed =
      hook != State::none || (others.are_complete && std::ranges::any_of(parts, is_proof));
  if (was_busy_ || memory_.has_event()) return UnmapOutcome::undecided;
  // Without the hook's word the range would stay in doubt, and a raw call may grow into it.
  const bool needs_word =
      hook == State::under_way && others.may_grow_unseen && has_bytes_elsewhere(unmapped);
  if (parts.empty() && !needs_word) return UnmapOutcome::done;
  if (hook == State::under_way || others.is_growing) return UnmapOutcome::undecided;
  if (has_failed) return UnmapOutcome::failed;
  // Memory that has no area keeps its present pages and gets zeros for the others, which is right
  // after either.
  return has_bytes_elsewhere(unmapped) ? UnmapOutcome::unknown : UnmapOutcome::done;
}

}  // namespace pagelend::pager
