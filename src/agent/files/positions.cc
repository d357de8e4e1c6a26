#include "agent/files/positions.h"

#include "agent/base/clock.h"
#include "agent/files/read_lanes.h"

namespace pagelend::agent {
namespace {

constexpr size_t kLocks = reads::JobPage::kTurns;
static_assert(kLocks == std::extent_v<decltype(Process::positions)>);
/// A turn is three seeks, so a process that keeps one for this long has been killed or stopped.
constexpr long kLongestTurnNs = 1'000'000'000;
constexpr long kUsualTurnNs = 10'000;

}  // namespace

PositionHeld::PositionHeld(uint64_t inode) : among_threads_(process->positions[inode % kLocks]) {
  reads::JobPage* page = ReadLane::job_page();
  if (page == nullptr) return;
  turns_ = &page->turns[inode % kLocks];
  for (uint32_t seen = *turns_;;) {
    const long began = seen % 2 == 1 ? nanoseconds() : 0;
    for (long waited = 0; began != 0 && *turns_ == seen && waited < kLongestTurnNs;) {
      if (waited > kUsualTurnNs) pause_briefly();
      waited = nanoseconds() - began;
    }
    turn_ = (seen + 1) | 1U;
    if (turns_->compare_exchange_strong(seen, turn_)) return;
  }
}

PositionHeld::~PositionHeld() {
  if (turns_ != nullptr) turns_->compare_exchange_strong(turn_, turn_ + 1);
}

}  // namespace pagelend::agent
