#pragma once

// Hands out the addresses of job::kArena, from the top down as the kernel would. Nothing is
// reserved there, so a limit on addresses is spared, and each mapping is made so that it replaces
// no other.
//
// An address is free again only once a hook's own call has unmapped it. That call returns after
// every userfaultfd's event has been read. What a raw call unmaps is not used again.
//
// Only the first five need no Session.

#include <optional>

#include "agent/base/system.h"

namespace pagelend::agent {

/// From now on all private anonymous memory and all indexes go there, however small, and whatever
/// raw calls the program has. Only what it asks for elsewhere does not. Call it at its start.
void place_all_in_arena();
/// False for a program that may well follow the C library's mmap with a raw one of its own.
bool bears_guard();
/// Such a program does only after `place_all_in_arena`, and then without the filter.
bool uses_arena();
/// No less than is mapped there.
size_t used_of_arena();
/// If so, a mapping there may be several to the kernel, and pages must keep their lanes.
bool may_have_lanes();

/// mmap, of memory that may be paged. It lies elsewhere if it is small, if the program asks for
/// that, or if the arena is full or taken.
long map_in_arena(uintptr_t address, size_t bytes, int protection, int flags, int fd,
                  uint64_t offset);
/// Maps at a place from which pages can move to `like`, or come from there, and keep their lanes.
/// It gives nothing if that is outside the arena, or if there is none.
std::optional<long> map_like(Range like, int protection, int flags, int fd = -1,
                             uint64_t offset = 0);
/// Such a place for a move by MREMAP_FIXED. The caller unmaps it if the move fails.
std::optional<long> reserve_like(Range like);

/// Whether a mapping may be put there, or grow there, if the kernel finds it free.
bool may_take(Range range);

/// Whether the process can afford the stripes of so many more bytes there.
bool has_stripes_for(size_t bytes);

/// munmap, for any addresses.
long unmap(uintptr_t address, size_t bytes);
/// Call these after another call of a hook has succeeded, wherever the range is.
void note_mapped(Range range);
void note_unmapped(Range range);

}  // namespace pagelend::agent
