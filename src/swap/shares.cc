#include "swap/shares.h"

#include <algorithm>
#include <numeric>

namespace pagelend::swap {

std::vector<uint64_t> shares_of(uint64_t pool, std::span<const uint64_t> used) {
  std::vector<size_t> smallest_first(used.size());
  std::iota(smallest_first.begin(), smallest_first.end(), 0);
  std::ranges::sort(smallest_first, {}, [&](size_t job) { return used[job]; });

  // The level to which the pool fills if this job wants everything, and the others what they use.
  const auto level_for = [&](size_t job) {
    uint64_t left = pool;
    size_t sharing = used.size();
    for (const size_t other : smallest_first) {
      if (other == job) continue;
      if (used[other] >= left / sharing) break;
      left -= used[other];
      --sharing;
    }
    return left / sharing;
  };
  const uint64_t total = std::reduce(used.begin(), used.end());
  std::vector<uint64_t> shares;
  shares.reserve(used.size());
  for (size_t job = 0; job < used.size(); ++job) {
    shares.push_back(std::max(level_for(job), total <= pool ? used[job] + pool - total : 0));
  }
  return shares;
}

}  // namespace pagelend::swap
