#pragma once

#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// The kernel tells of an unmap even if it then gives the call up, and leaves the memory watched.
/// After a success the same addresses are watched again only if something has moved in, or if
/// mremap has grown the mapping below. Events tell of moves and hooks of their growth. So where raw
/// growth is ruled out, memory that is still watched shows a failure. Elsewhere nothing can tell.
class FailedUnmaps {
 public:
  /// What else has happened to the unmap's range, and to the half below that.
  struct Others {
    /// An unmap has no `to`.
    struct Event {
      Range from;
      Range to = {};
    };
    /// Told before it, since the last calm.
    std::vector<Event> before;
    /// Told after it, in their order.
    std::vector<Event> after;
    /// Where earlier moves have landed on memory whose event is still to come.
    std::span<const Range> overtaken;
    /// What a hook has added. The program cannot use that until the node has answered.
    Range grown = {};
    /// No move is missing from those.
    bool are_complete = true;
    bool may_grow_unseen = true;
    /// A hook is inside an mremap that grows, and so cannot say yet what it has filled.
    bool is_growing = false;
  };

  FailedUnmaps(AddressSpace& space, ProcessMemory& memory) : space_(space), memory_(memory) {}

  /// Of the oldest event that the tables lack. It is undecided while the kernel is busy with
  /// another event, or a hook with its call. `hook` is `none` for a raw call. One that has failed
  /// may still have unmapped the range.
  UnmapOutcome judge(Range unmapped, const Others& others, job::LayoutCall::State hook);
  /// `judge` looks at only a few pages, and other calls may have taken just those. So call this
  /// before the tables forget a range that it has found unmapped.
  void mark_stored(Range unmapped);

 private:
  /// Whether one watched mapping has it all. That means nothing once it has set `was_busy_`.
  bool is_watched(Range range);
  bool is_whole(Range part);
  /// The first or the last half of these areas, if it is certain that it was never unmapped.
  std::vector<Range> surviving_end(const std::vector<Area>& areas, const Others& others);
  /// The parts of the range's areas that were still there after the call, or have grown back.
  std::vector<Range> watched_parts(Range unmapped, const Others& others);
  bool cannot_have_come(Range part, const Others& others);
  /// Whether the node or the agent may have bytes for it that the process lacks.
  bool has_bytes_elsewhere(Range part) const;

  AddressSpace& space_;
  ProcessMemory& memory_;
  bool was_busy_ = false;
};

}  // namespace pagelend::pager
