#pragma once

// Memory without access cannot be evicted, so a range that is about to lose its access is evicted
// first if it could crowd the job. Call these with no lock held.

#include "agent/base/system.h"

namespace pagelend::agent {

/// For a range that could do so together with what has lost its access before. It starts paging.
void evict_if_crowded(Range range);
/// For any range of a process that is paged. The node evicts one that could do so alone, and
/// guesses no more pages there.
void tell_of_hiding(Range range);

}  // namespace pagelend::agent
