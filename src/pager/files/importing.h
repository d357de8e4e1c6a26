#pragma once

#include "pager/jobs/job_context.h"
#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// Stands in for a `read` of the file, from byte `offset`, into as much of `range` as lies together
/// and is not resident. A resident page may be pinned, and the kernel's own copy is cheap for it.
/// Anything may be in the arguments.
job::ImportResult import_into(JobContext& job, AddressSpace& space, Imports::Imported& file,
                              Range range, uint64_t offset);

}  // namespace pagelend::pager
