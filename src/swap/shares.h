#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace pagelend::swap {

/// How far each job may grow, given what each uses now: into whatever is free, and beyond that to
/// its max-min fair share, at the cost of the largest.
std::vector<uint64_t> shares_of(uint64_t pool, std::span<const uint64_t> used);

}  // namespace pagelend::swap
