#include "node/headroom.h"

#include <algorithm>

namespace pagelend {
namespace {

/// About as fast as the kernel hands out fresh memory to a program with several threads.
constexpr uint64_t kBytesPerMillisecond = 8'000'000;
constexpr Duration kShortestInterval = 20ms;
constexpr Duration kLongestInterval = 1s;

/// Dropping takes the loop's time, so a large cut is made in steps between faults.
constexpr size_t kMostDroppedAtOnce = 2048;

}  // namespace

Headroom::Headroom(Timers& timers, Memory& memory, MachineMemory machine, uint64_t keep_free_bytes)
    : memory_(memory),
      machine_(std::move(machine)),
      keep_free_bytes_(keep_free_bytes),
      look_(timers, [this] { look(); }) {
  look();
}

void Headroom::look() {
  // Hosted pages are part of what is spare, so the cap does not move as they come and go.
  const uint64_t spare = machine_.read().spare;
  const size_t cap = (spare - std::min(spare, keep_free_bytes_)) / memory_.page_bytes();
  if (memory_.hosted() > cap + kMostDroppedAtOnce) {
    memory_.cap_hosted(memory_.hosted() - kMostDroppedAtOnce);
    look_.start_in(100us);
    return;
  }
  memory_.cap_hosted(cap);

  // The next look comes before a program could use up what lies between it and the hosted pages.
  const uint64_t margin = spare - std::min(spare, memory_.hosted() * memory_.page_bytes());
  const Duration safe_for = static_cast<int64_t>(margin / kBytesPerMillisecond) * 1ms;
  look_.start_in(memory_.hosted() == 0 ? kLongestInterval
                                       : std::clamp(safe_for, kShortestInterval, kLongestInterval));
}

}  // namespace pagelend
