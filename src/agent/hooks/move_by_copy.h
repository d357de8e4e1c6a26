#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

/// Whether this is a valid mremap to a fixed address that would take pages out of their lanes.
bool changes_lanes(Range from, Range to, int flags);

using Move = long (*)(Range from, Range to, int flags);

/// Stands in for such a call, outside a Session. No page can change its userfaultfd, so anonymous
/// memory is copied to a spare mapping that has the target's lanes. That, and any other memory,
/// then goes to `move`.
long move_by_copy(Range from, Range to, int flags, Move move);
/// The same for growth that finds no room in the arena.
long grow_out_of_arena(Range from, size_t new_bytes, Move move);

}  // namespace pagelend::agent
