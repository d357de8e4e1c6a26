#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "sim/experiments/traffic.h"

namespace pagelend::sim {

/// Small, so that 800 nodes of 8,192 pages fit. Links and disks are charged for full-size pages.
inline constexpr size_t kPageBytesInExperiment = 16;

/// "pagelend" and the yardsticks.
const std::vector<std::string>& policies();

/// Plays the traffic to one policy. Gives `seconds`, with the counts of each second, and
/// `measured`, with their sums after the warm-up. Levels are averaged. Any thread may call it.
nlohmann::json measure(const std::string& policy, const Traffic& traffic, Duration epoch,
                       uint64_t seed);

}  // namespace pagelend::sim
