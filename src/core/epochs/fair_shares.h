#pragma once

// Turns by age alone would let one user's many jobs keep another's waiting all night. So while a
// user lacks room, those who have more get no further turn, and give up their youngest jobs' room.

#include <limits>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// The place in the queue, lowest first: the epoch in which a job began, and a tie-breaker.
using Rank = uint64_t;
inline constexpr Rank kLastRank = std::numeric_limits<Rank>::max();

/// Some jobs of one user, in pages.
struct UserJobs {
  uint32_t user = 0;
  /// What those have on lenders that the disk does not hold back, and the youngest of them.
  uint64_t settled = 0;
  Rank youngest = 0;
  uint64_t of_youngest = 0;
  /// The evicted pages of the others, those that lenders have, and the fewest of one job.
  uint64_t wanted = 0;
  uint64_t unsettled = 0;
  uint64_t least_wanted = UINT64_MAX;

  static auto fields(auto& self) {
    return std::tie(self.user, self.settled, self.youngest, self.of_youngest, self.wanted,
                    self.unsettled, self.least_wanted);
  }
};

/// The user's jobs of a later rank wait.
struct UserLimit {
  uint32_t user = 0;
  Rank last = kLastRank;
  bool operator==(const UserLimit&) const = default;
  static auto fields(auto& self) { return std::tie(self.user, self.last); }
};

/// Keeps the list in order of `settled`, and short, by leaving out the users in its middle.
void merge(std::vector<UserJobs>& into, const std::vector<UserJobs>& others);

std::vector<UserLimit> choose_limits(const std::vector<UserJobs>& users, uint64_t free_pages);

}  // namespace pagelend
