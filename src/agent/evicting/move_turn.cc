#include "agent/evicting/move_turn.h"

#include <immintrin.h>

#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Control;

/// The node's turn is one system call long, which these outlast if the node has a core.
constexpr int kSpins = 500;
constexpr int kYields = 1000;

}  // namespace

// The node needs its turn to deal with what a shard has read, so the lanes come first.
MoveTurn::MoveTurn(const Link& link, Lanes lanes) : link_(link), still_(lanes == Lanes::still) {
  std::atomic<uint8_t>& turn = process->control->turn;
  for (int tries = 0; tries < kSpins + kYields; ++tries) {
    uint8_t before = turn;
    const uint8_t ours = before == 0 ? Control::kMoving : Control::kAlsoMoving;
    is_held_ = still_.is_reached() && (before & (Control::kReading | Control::kAwaited)) == 0 &&
               turn.compare_exchange_strong(before, before + ours);
    if (is_held_) return;
    tries < kSpins ? _mm_pause() : void(sys(SYS_sched_yield));
  }
}

MoveTurn::~MoveTurn() {
  if (!is_held_) return;
  std::atomic<uint8_t>& turn = process->control->turn;
  uint8_t before = turn;
  const auto is_last = [&] { return before < Control::kAlsoMoving; };
  while (!turn.compare_exchange_weak(
      before, is_last() ? before & Control::kReading : before - Control::kAlsoMoving)) {
  }
  if (is_last() && (before & Control::kAwaited) != 0) link_.send({.kind = job::Kind::read_events});
}

void await_reading() {
  constexpr timespec kPause{.tv_nsec = 20'000};
  LanesStill().await();
  while (process->control != nullptr && (process->control->turn & Control::kReading) != 0)
    sys(SYS_nanosleep, &kPause, nullptr);
}

}  // namespace pagelend::agent
