#pragma once

#include <optional>
#include <span>

#include "heap/paging/area_map.h"

namespace pagelend::pager {

/// The kernel queues an event only after it has unlocked the mappings, so a thread's move to some
/// addresses can be reported before the event of the thread that had just left them. That shows
/// when a move lands on an area. This keeps the late event from taking what has moved in.
class LateEvents {
 public:
  /// Call it before applying a move. False if it may be a late one, whose pages have been lost.
  bool admit_move(const AreaMap& areas, Range from, Range to);
  /// The parts of the range that are still to be unmapped. Nothing if it may be late, and would
  /// take what has moved in. It `may_have_grown` if a raw mremap can have added the range.
  std::optional<std::vector<Range>> admit_unmap(Range range, bool may_have_grown);
  /// The parts of the range that moves have filled where there was no area. What a raw mremap had
  /// added to a mapping may have been there, in which case an unmap of it may be late.
  std::vector<Area> filled_unseen(Range range) const { return filled_unseen_.within(range); }
  /// What moves have taken over, and the next unmap there is not meant for.
  std::span<const Range> overtaken() const { return overtaken_; }
  /// Every event so far has been applied, and none is on its way.
  void clear() { *this = {}; }

 private:
  /// Left by moves, each of which is followed by an unmap unless it had MREMAP_DONTUNMAP.
  AreaMap vacated_;
  /// Taken over by moves. The next unmap there is not meant for what has moved in.
  std::vector<Range> overtaken_;
  /// Those parts of them for which the late event may be a move too.
  AreaMap doubtful_;
  /// No event tells of what a raw mremap adds to a mapping. That may lie where a late event's area
  /// is, and take the area along when it is unmapped. So these are the ranges that have been
  /// unmapped, and those parts of them that a move has filled again.
  AreaMap unmapped_;
  AreaMap refilled_;
  AreaMap filled_unseen_;
};

}  // namespace pagelend::pager
