#pragma once

#include <sys/mman.h>
#include <sys/types.h>

#include <optional>

#include "abi/version.h"
#include "agent/process.h"

namespace pagelend::agent {

/// This process, or the one that it was forked from.
extern constinit std::atomic<bool> has_paged_a_file;  // NOLINT(*-dynamic-static-initializers)
// NOLINTNEXTLINE(*-dynamic-static-initializers)
extern constinit std::atomic<bool> has_paged_a_writable_file;

/// What a descriptor was opened as, if that was an index.
struct OpenedIndex {
  /// The latest under which the file is known to have the content that was opened.
  Version version;
  /// Zeros without a seal.
  std::array<std::byte, 32> fingerprint;
};
/// Call it outside a session, before that part is mapped. It ends the job if the file may no longer
/// have that content.
std::optional<OpenedIndex> opened_index(int fd, uint64_t offset, size_t bytes, int flags);

/// The arguments of an mmap of a file.
struct FileMapping {
  bool is_shared() const { return (flags & MAP_TYPE) != MAP_PRIVATE; }
  bool is_writable() const { return (protection & PROT_WRITE) != 0; }

  Range range;
  int protection;
  int flags;
  int fd;
  off_t offset;
  /// Paged memory can stand in for a mapping of this kind.
  bool may_be_paged;
  std::optional<OpenedIndex> opened;
};

/// Replaces the kernel's fresh mapping of an index by paged memory, or else by a checked copy. If
/// neither can be had, the job is ended. The mapping of any other file stays.
void page_file(const Session& session, const FileMapping& file);

/// What was mapped in the range has gone.
void forget_files(const Session& session, Range range);

/// Has the kernel serve checked copies in place of any paged indexes in the range. They also cover
/// the `growth` that is about to be added to its end.
void unpage_files(const Session& session, Range range, size_t growth = 0);
/// The charge for a checked copy follows it to its new address.
void tell_of_move(const Session& session, Range from, uintptr_t to);
/// Call it when a mapping has grown. It ends the job if that has outgrown its copy of an index.
void check_growth(const Session& session, Range added);

/// New code may make raw calls, so it must not run while a file goes back. Call it outside a
/// session, once that code is mapped.
void before_new_code(bool is_from_file);

/// False only if no paged file lies in the range. Needs no session.
bool may_hold_paged_file(Range range);

}  // namespace pagelend::agent
