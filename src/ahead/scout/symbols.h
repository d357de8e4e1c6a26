#pragma once

#include <optional>
#include <string_view>

#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// Where a function starts that the program or library loaded at `image` exports. The job's memory
/// may hold anything there. Nothing is found in tables that are not present.
std::optional<uint64_t> find_function(const JobMemory& job, uint64_t image, std::string_view name);

}  // namespace pagelend::ahead
