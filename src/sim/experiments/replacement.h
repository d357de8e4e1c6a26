#pragma once

#include <string>

#include "sim/experiments/traces.h"

namespace pagelend::sim {

/// First uses are not counted.
struct Replacement {
  uint64_t misses = 0;
  uint64_t dirty_evictions = 0;
  /// Of unchanged pages, whose copies had been given up.
  uint64_t pushes_again = 0;
};

/// "pagelend", which is the real ResidentSet seeing only faults, as under the pager; "with-hits",
/// the same as under a volume; "few-copies", the first with lenders that give up their copies of
/// resident pages whenever those come to a quarter of its memory; and the yardsticks.
const std::vector<std::string>& replacement_policies();

/// Runs the trace in one node of this many pages. Any thread may call it.
Replacement replace(const std::string& policy, const PageTrace& trace, size_t memory_pages);

}  // namespace pagelend::sim
