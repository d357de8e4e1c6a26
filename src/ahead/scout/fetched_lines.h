#pragma once

#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// Copies the line with this address from the cache of the job's window, which is mapped at
/// `window`, into `line`. False if the cache lacks it. A race with the node can give other bytes.
bool read_fetched_line(const JobMemory& job, uint64_t window, uint64_t address, std::byte* line);

}  // namespace pagelend::ahead
