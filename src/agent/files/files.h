#pragma once

#include <sys/types.h>

#include "agent/process.h"

namespace pagelend::agent {

/// This process, or the one that it was forked from.
extern constinit std::atomic<bool> has_paged_a_file;  // NOLINT(*-dynamic-static-initializers)

/// Replaces the kernel's fresh read-only mapping of a file by paged memory with the same content.
/// If it fits the node, or the node declines, the kernel's mapping stays for good.
void page_file(const Session& session, Range mapping, int fd, off_t offset, bool shared);

/// What was mapped in the range has gone.
void forget_files(const Session& session, Range range);

/// Puts the kernel's own mappings back in place of any paged files in the range.
void unpage_files(const Session& session, Range range);

/// The node may put a file's pages here, in a mapping of another kind than the heap.
void expect_paged_file(Range range);
/// Makes anonymous memory again of heap in the range that maps an image.
void unshare_heap(const Session& session, Range range);

/// False only if no paged file lies in the range. Needs no session.
bool may_hold_paged_file(Range range);

}  // namespace pagelend::agent
