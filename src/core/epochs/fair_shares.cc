#include "core/epochs/fair_shares.h"

#include <algorithm>

namespace pagelend {
namespace {

/// They take 1,250 bytes of a report.
constexpr size_t kMaxUsers = 24;
/// A full plan has room for no more.
constexpr size_t kMaxLimits = 16;

void add(UserJobs& sum, const UserJobs& more) {
  sum.settled += more.settled;
  if (more.youngest > sum.youngest) sum.of_youngest = 0;
  sum.youngest = std::max(sum.youngest, more.youngest);
  if (more.youngest == sum.youngest) sum.of_youngest += more.of_youngest;
  sum.wanted += more.wanted;
  sum.unsettled += more.unsettled;
  sum.least_wanted = std::min(sum.least_wanted, more.least_wanted);
}

}  // namespace

void merge(std::vector<UserJobs>& into, const std::vector<UserJobs>& others) {
  for (const UserJobs& more : others) {
    const auto known = std::ranges::find(into, more.user, &UserJobs::user);
    known != into.end() ? add(*known, more) : into.push_back(more);
  }
  std::ranges::stable_sort(into, {}, &UserJobs::settled);
  if (into.size() > kMaxUsers) into.erase(into.begin() + kMaxUsers / 2, into.end() - kMaxUsers / 2);
}

std::vector<UserLimit> choose_limits(const std::vector<UserJobs>& users, uint64_t free_pages) {
  uint64_t room = free_pages;
  uint64_t wanted = 0;
  uint64_t settled = 0;
  for (const UserJobs& each : users) {
    room += each.unsettled;
    wanted += each.wanted;
    settled += each.settled;
  }
  // A job that is larger than a fair share would leave it unused. It gets its turn by its age.
  const auto poorest = std::ranges::find_if(users, [&](const UserJobs& each) {
    return each.wanted > each.unsettled && each.least_wanted <= (room + settled) / users.size();
  });
  if (wanted <= room || poorest == users.end()) return {};
  // It takes a job minutes to fill its room from the disk, so that room counts as the user's.
  const uint64_t promised = poorest->settled + room;
  std::vector<UserLimit> limits;
  for (const UserJobs& each : users) {
    if (each.settled <= poorest->settled) continue;
    // With less of a margin, a job's room could go back and forth between two users.
    const bool yields =
        room < poorest->wanted && each.settled > promised + each.of_youngest / 4 * 5;
    limits.push_back({each.user, each.youngest - (yields ? 1 : 0)});
  }
  if (limits.size() > kMaxLimits) limits.erase(limits.begin(), limits.end() - kMaxLimits);
  return limits;
}

}  // namespace pagelend
