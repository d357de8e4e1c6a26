#include "node/headroom.h"

#include <algorithm>

namespace pagelend {
namespace {

/// About as fast as the kernel hands out fresh memory in huge pages.
constexpr uint64_t kBytesPerMillisecond = 20'000'000;
constexpr Duration kShortestInterval = 20ms;
constexpr Duration kLongestInterval = 1s;

/// Dropping takes the loop's time, so a large cut is made in steps between faults.
constexpr size_t kMostDroppedAtOnce = 2048;
constexpr Duration kBetweenSteps = 2ms;
constexpr Duration kHurryFor = 1s;

}  // namespace

Headroom::Headroom(Timers& timers, Memory& memory, Shed shed, MachineMemory machine,
                   uint64_t keep_free_bytes)
    : timers_(timers),
      memory_(memory),
      shed_(std::move(shed)),
      machine_(std::move(machine)),
      keep_free_bytes_(keep_free_bytes),
      look_(timers, [this] { look(); }) {
  look();
}

void Headroom::look() {
  // Hosted pages are part of what is spare, so the cap does not move as they come and go.
  const uint64_t spare = machine_.read().spare;
  const size_t cap = (spare - std::min(spare, keep_free_bytes_)) / memory_.page_bytes();
  while (caps_.size() > 1 && caps_[1].first <= timers_.now() - kLongestInterval) caps_.pop_front();
  caps_.emplace_back(timers_.now(), cap);
  if (growing && caps_.front().second > cap + kMostDroppedAtOnce && memory_.hosted() > 0)
    growing(caps_.front().second - cap);
  const size_t surplus = memory_.hosted() - std::min(memory_.hosted(), cap);
  if (surplus > kMostDroppedAtOnce) hurry_until_ = timers_.now() + kHurryFor;
  const bool hurried = timers_.now() < hurry_until_;
  doomed_ = std::min(std::max(doomed_, hurried ? surplus : 0), memory_.hosted());
  if (doomed_ > 0) {
    const size_t step = std::min(doomed_, kMostDroppedAtOnce);
    shed_(step, doomed_);
    doomed_ -= step;
    memory_.cap_hosted(memory_.hosted());
    look_.start_in(kBetweenSteps);
    return;
  }
  memory_.cap_hosted(cap);

  // The next look comes before a program could use up what lies between it and the hosted pages.
  const uint64_t margin = (cap - memory_.hosted()) * memory_.page_bytes();
  const Duration safe_for = static_cast<int64_t>(margin / kBytesPerMillisecond) * 1ms;
  const Duration shortest = hurried ? kBetweenSteps : kShortestInterval;
  look_.start_in(memory_.hosted() == 0 ? kLongestInterval
                                       : std::clamp(safe_for, shortest, kLongestInterval));
}

}  // namespace pagelend
