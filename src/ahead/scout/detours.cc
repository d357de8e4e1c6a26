#include "ahead/scout/detours.h"

#include <algorithm>

namespace pagelend::ahead {
namespace {

/// A check comes within this much fuel of the read, and a death within that much.
constexpr int64_t kMaxDistanceToCheck = 4;
constexpr int64_t kMaxDistanceToDeath = 4000;
constexpr size_t kMaxSuspects = 12;
/// Zeros that a run reads for a second time pass for real data, so one use proves nothing.
constexpr int kUsesToClear = 8;
/// Each choice costs microseconds, so a way that has often led to a further miss is not asked
/// about.
constexpr int kSuccessesToLink = 16;

}  // namespace

void Detours::start_run() {
  suspects_.clear();
  distance_ = kMaxDistanceToDeath;
}

void Detours::read_zeros() {
  for (const Suspect& suspect : suspects_) {
    if (!avoided_.contains(suspect.way)) ++successes_[suspect.way];
  }
  suspects_.clear();
  distance_ = 0;
}

Detours::Choice Detours::choose(uint64_t way, bool other_is_known) {
  if (distance_ > kMaxDistanceToCheck || suspects_.size() == kMaxSuspects) {
    const auto avoided = avoided_.find(way);
    if (avoided != avoided_.end() && ++avoided->second < kUsesToClear) return Choice::take;
    avoided_.erase(way);
    return Choice::link;
  }
  if (successes_[way] >= kSuccessesToLink && !avoided_.contains(way)) return Choice::link;
  suspects_.push_back({way, other_is_known});
  return avoided_.contains(way) ? Choice::avoid : Choice::take;
}

// Each death tries one more detour. When none is left to try, all were in vain.
void Detours::run_died() {
  for (auto& [way, uses] : avoided_) uses = 0;
  if (distance_ >= kMaxDistanceToDeath) return;
  std::ranges::stable_partition(suspects_, &Suspect::other_is_known);
  for (const Suspect& suspect : suspects_) {
    if (avoided_.emplace(suspect.way, 0).second) return;
  }
  for (const Suspect& suspect : suspects_) avoided_.erase(suspect.way);
}

}  // namespace pagelend::ahead
