#include "agent/files/positions.h"

#include <sys/mman.h>

#include "agent/base/clock.h"
#include "agent/base/far_memory.h"

namespace pagelend::agent {
namespace {

constexpr size_t kLocks = std::extent_v<decltype(Process::positions)>;
/// A turn is three seeks, so a process that keeps one for this long has been killed or stopped.
constexpr long kLongestTurnNs = 1'000'000'000;
constexpr long kUsualTurnNs = 10'000;

/// Each is odd while some process has its turn.
constinit std::atomic<std::atomic<uint32_t>*> shared_turns = nullptr;

}  // namespace

PositionHeld::PositionHeld(uint64_t inode)
    : among_threads_(process->positions[inode % kLocks]), turns_(shared_turns) {
  if (turns_ == nullptr) return;
  turns_ += inode % kLocks;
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

void PositionHeld::share_with_children() {
  if (shared_turns != nullptr) return;
  const long page = map_far_away(kOsPageBytes, MAP_SHARED);
  std::atomic<uint32_t>* none = nullptr;
  if (!failed(page) &&
      !shared_turns.compare_exchange_strong(none, reinterpret_cast<decltype(none)>(page))) {
    sys(SYS_munmap, page, kOsPageBytes);
  }
}

}  // namespace pagelend::agent
