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
      if (is_whole(area.range)) parts.push_back(area.range);
    }
  }
  return parts;
}

bool FailedUnmaps::cannot_have_grown(Range part, const Others& others) {
  const Range below{part.start - kOsPageBytes, part.start};
  return !any_overlaps(others.filled, below) && !any_overlaps(others.left_before, below) &&
         !any_overlaps(others.left_after, below) && !is_watched(below);
}

// An image's pages come and go by other processes' doing. Either half of a page may be untouched.
bool FailedUnmaps::has_resident(Range part, const Others& others) const {
  for (Chunk* chunk : space_.table().overlapping_as_they_are(part)) {
    if (chunk->is_folded() || chunk->image) continue;
    for (PageRef page{chunk}; page; page = page.next()) {
      if (page->resident() && !page->use.ordered && page.range().within(part) == page.range() &&
          !any_overlaps(others.discarded_after, page.range())) {
        return true;
      }
    }
  }
  return false;
}

bool FailedUnmaps::has_stored(Range part) const {
  const auto stores = [](const Chunk* chunk) {
    return chunk->is_folded() || std::ranges::any_of(chunk->pages, [](const Page& page) {
             return page.source != Page::Source::zeros;
           });
  };
  return std::ranges::any_of(space_.table().overlapping_as_they_are(part), stores) ||
         std::ranges::any_of(space_.areas().within(part),
                             [](const Area& area) { return area.file || area.image; });
}

// Nothing is read meanwhile, so the last look shows that none has met an event that is not known.
UnmapOutcome FailedUnmaps::judge(Range unmapped, const Others& others, State hook) {
  if (is_asking_) return UnmapOutcome::undecided;
  // Each move is followed by an unmap of the addresses that it has left untouched.
  if (std::ranges::count(others.left_before, unmapped) > 0 && !has_stored(unmapped)) {
    heard_.reset();
    return UnmapOutcome::done;
  }
  was_busy_ = false;
  Question question{unmapped, watched_parts(unmapped, others), unmapped.start};
  const auto any_part = [&](const auto& test) { return std::ranges::any_of(question.parts, test); };
  const bool is_certain = question.parts.empty() || hook != State::none ||
                          any_part([&](Range part) { return cannot_have_grown(part, others); });
  if (!is_certain) {
    const uintptr_t first = question.parts.front().start;
    for (const Range range : others.filled) {
      if (range.end <= first) question.seam = std::max(question.seam, range.end);
    }
    question.is_joined = is_watched({question.seam - kOsPageBytes, first + kOsPageBytes});
  }
  if (was_busy_ || memory_.has_event() || (hook == State::under_way && !question.parts.empty()))
    return UnmapOutcome::undecided;
  const auto heard = std::exchange(heard_, {});
  if (is_certain) return question.parts.empty() ? UnmapOutcome::done : UnmapOutcome::failed;

  question.has_resident = any_part([&](Range part) { return has_resident(part, others); });
  const bool is_answered = heard && heard->first.parts == question.parts &&
                           heard->first.has_resident == question.has_resident;
  if (inquire_ && !is_answered) {
    ask(question);
    return UnmapOutcome::undecided;
  }
  const UnmapOutcome guess = question.is_joined ? UnmapOutcome::done : UnmapOutcome::unknown;
  const UnmapOutcome outcome = is_answered ? heard->second.value_or(guess) : guess;
  // Memory that has no area keeps its present pages, and gets zeros for the others.
  const bool matters =
      outcome != UnmapOutcome::unknown || any_part([this](Range part) { return has_stored(part); });
  return matters ? outcome : UnmapOutcome::done;
}

void FailedUnmaps::ask(const Question& question) {
  is_asking_ = true;
  inquire_(question, lifetime_.guard([this, question](Answer answer) {
    is_asking_ = false;
    heard_ = {question, answer};
    answered_();
  }));
}

}  // namespace pagelend::pager
