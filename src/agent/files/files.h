#pragma once

#include <sys/types.h>

#include "agent/process.h"

namespace pagelend::agent {

/// This process, or the one that it was forked from.
extern constinit std::atomic<bool> has_paged_a_file;  // NOLINT(*-dynamic-static-initializers)
// NOLINTNEXTLINE(*-dynamic-static-initializers)
extern constinit std::atomic<bool> has_paged_a_writable_file;

/// The arguments of an mmap of a file.
struct FileMapping {
  Range range;
  int fd;
  off_t offset;
  bool shared;
  /// Only a private one may be.
  bool writable;
};

/// Replaces the kernel's fresh mapping of a file by paged memory with the same content. If the node
/// declines, as it mostly does for one that fits, the kernel's mapping stays for good.
void page_file(const Session& session, const FileMapping& file);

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
