#pragma once

// A mapping keeps its open file, and with that any flock or OFD lock. So for each paged file the
// process keeps one page of it mapped, out of the way, which fork, exec and exit treat as they
// would the mapping itself. All but the first of these need a Session.

#include "agent/process.h"

namespace pagelend::agent {

/// Call it at start-up, before the program can have plans for any addresses.
void reserve_anchors();

/// Keeps the open file as long as any of `mapping` is mapped. False if the process has too many.
bool anchor(Range mapping, int fd, bool is_shared, bool is_writable);

bool has_anchor_in(Range range);
/// Visits the parts of the range whose mappings are shared, or have never been writable.
void for_each_read_only_anchored(Range range, void (*visit)(Range));
void mark_anchors_writable(const Session& session, Range range);
/// The lowest part of the range whose mapping is private and has been writable anywhere, or else
/// the empty one at its end.
Range first_writable_anchored(const Session& session, Range range);

/// What was mapped in the range has gone. False if none of it had an anchor.
bool release_anchors(Range range);

/// mremap has made `to` of the mapping at `from`.
void move_anchor(Range from, Range to, bool keeps_from);

}  // namespace pagelend::agent
