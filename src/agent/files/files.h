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

/// New code may make raw calls, so it must not run while a file goes back. Call it outside a
/// session, once that code is mapped.
void before_new_code(bool is_from_file);

/// False only if no paged file lies in the range. Needs no session.
bool may_hold_paged_file(Range range);

}  // namespace pagelend::agent
