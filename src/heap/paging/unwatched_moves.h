#pragma once

#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// Comes before the tables follow a move that has lost its watch: see job::Remapping. It watches
/// the new place, and counts resident pages as dirty, since their write protection may have gone.
/// Gives nothing if it must be called again, and false if the kernel refuses.
std::optional<bool> watch_moved(AddressSpace& space, ProcessMemory& memory, Range from,
                                uintptr_t to);

}  // namespace pagelend::pager
