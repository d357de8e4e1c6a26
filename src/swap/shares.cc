#include "swap/shares.h"

#include <algorithm>

namespace pagelend::swap {
namespace {

/// Jobs that are not growing keep this part of the pool free between them, to start growing in.
constexpr uint64_t kHeadroomPart = 32;

/// The most that any job gets, if each has the lesser of that and what it wants.
uint64_t level_of(uint64_t pool, std::vector<uint64_t> wants) {
  std::ranges::sort(wants);
  for (size_t sharing = wants.size(); const uint64_t want : wants) {
    if (want >= pool / sharing) return pool / sharing;
    pool -= want;
    --sharing;
  }
  return UINT64_MAX;
}

}  // namespace

std::vector<uint64_t> shares_of(uint64_t pool, std::span<const Demand> jobs) {
  std::vector<uint64_t> shares;
  shares.reserve(jobs.size());
  for (const Demand& job : jobs) {
    const uint64_t headroom = pool / kHeadroomPart / jobs.size();
    const bool is_pressed = job.used + headroom / 2 >= job.share;
    shares.push_back((is_pressed ? 2 * job.used : job.used) + headroom);
  }
  const uint64_t level = level_of(pool, shares);
  uint64_t left = pool;
  for (uint64_t& share : shares) {
    share = std::min(share, level);
    left -= share;
  }
  for (uint64_t& share : shares) share += left / jobs.size();
  return shares;
}

}  // namespace pagelend::swap
