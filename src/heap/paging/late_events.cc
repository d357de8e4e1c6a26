#include "heap/paging/late_events.h"

#include <utility>

namespace pagelend::pager {
namespace {

constexpr size_t kMaxRanges = 4096;

}  // namespace

bool LateEvents::admit_move(const AreaMap& areas, Range from, Range to) {
  if (!doubtful_.within(from).empty() || overtaken_.size() > kMaxRanges) return false;
  if (!unmapped_.within(from).empty()) return false;
  for (const Area& area : unmapped_.within(to)) refilled_.put(area);
  // A move also leaves behind what a raw mremap had added, which has no area.
  AreaMap occupied;
  for (const Area& area : vacated_.within(to)) occupied.put(area);
  for (const Area& area : areas.within(to)) occupied.put({.range = area.range});
  if (filled_unseen_.size() < kMaxRanges) filled_unseen_.put({.range = to});
  for (const Area& area : occupied.within(to)) {
    filled_unseen_.erase(area.range);
    overtaken_.push_back(area.range);
    size_t left_by_moves = 0;
    for (const Area& part : vacated_.within(area.range)) left_by_moves += part.range.bytes();
    if (left_by_moves < area.range.bytes()) doubtful_.put({.range = area.range});
  }
  vacated_.erase(to);
  if (vacated_.size() < kMaxRanges) vacated_.put({.range = from});
  return true;
}

std::optional<std::vector<Range>> LateEvents::admit_unmap(Range range, bool may_have_grown) {
  AreaMap due;
  due.put({.range = range});
  for (const Range taken : std::exchange(overtaken_, {})) {
    AreaMap rest;
    rest.put({.range = taken});
    for (const Area& part : due.within(taken)) {
      rest.erase(part.range);
      due.erase(part.range);
    }
    for (const Area& part : rest.within(taken)) overtaken_.push_back(part.range);
  }
  std::vector<Range> parts;
  for (const Area& part : due.within(range)) {
    if (!refilled_.within(part.range).empty()) return std::nullopt;
    if (may_have_grown)
      unmapped_.put({.range = unmapped_.size() < kMaxRanges ? part.range : job::kEverywhere});
    parts.push_back(part.range);
    vacated_.erase(part.range);
    doubtful_.erase(part.range);
    filled_unseen_.erase(part.range);
  }
  return parts;
}

}  // namespace pagelend::pager
