#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace pagelend::swap {

struct Demand {
  uint64_t used = 0;
  /// Its last share. Zero for a new job.
  uint64_t share = 0;
};

/// Divides the pool by max-min fairness. Each job asks for a little more than it uses, or for twice
/// as much if it has reached its share, and what is left over is divided equally.
std::vector<uint64_t> shares_of(uint64_t pool, std::span<const Demand> jobs);

}  // namespace pagelend::swap
