#pragma once

#include "pager/files/imports.h"
#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// Stands in for a `read` of the file, from byte `offset`, into as much of `range` as lies together
/// and is not resident. A resident page may be pinned, and the kernel's own copy is cheap for it.
/// Anything may be in the arguments. `room_pages` more can be resident before any is evicted.
job::ImportResult import_into(AddressSpace& space, Imports::Imported& file, Range range,
                              uint64_t offset, size_t room_pages);

}  // namespace pagelend::pager
