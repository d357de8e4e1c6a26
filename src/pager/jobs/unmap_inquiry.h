#pragma once

#include "os/process_handle.h"
#include "pager/linux/blocking_calls.h"
#include "pager/paging/failed_unmaps.h"

namespace pagelend::pager {

/// Answers the questions of FailedUnmaps from what /proc shows of the process.
FailedUnmaps::Inquire inquiry_of(const ProcessHandle& process, BlockingCalls blocking);

}  // namespace pagelend::pager
