#pragma once

// Memory without access cannot be evicted, so a range that is about to lose its access is evicted
// first if it could crowd the job. Call these with no lock held.

#include "agent/system.h"

namespace pagelend::agent {

/// For a range that could do so together with what has lost its access before. It starts paging.
void evict_if_crowded(Range range);
/// For one that could do so alone, in a process that is paged.
void evict_if_large(Range range);

}  // namespace pagelend::agent
