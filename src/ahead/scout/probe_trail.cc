#include "ahead/scout/probe_trail.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// Where a blind run reads one cell of a hash table, the thread may go on through the next ones.
constexpr uint64_t kMaxOverrun = 1024;
/// A load that walks through memory is named once for each stretch of this size.
constexpr uint64_t kStretchBytes = 64;
constexpr uint64_t kQuickSuccession = 32;
constexpr int kLossesToTellAgain = 3;

}  // namespace

size_t ProbeTrail::tell(std::span<Sighting> into) {
  size_t filled = 0;
  for (; untold() > 0 && filled < into.size(); ++told_) {
    if (filled > 0 && at(told_) / kStretchBytes == at(told_ - 1) / kStretchBytes) continue;
    into[filled++] = {.address = at(told_)};
  }
  return filled;
}

std::optional<uint32_t> ProbeTrail::follow(uint64_t address, bool unasked) {
  passed_ = log_.count - std::min(lead(), log_.addresses.size());
  for (uint64_t number = passed_; number < log_.count; ++number) {
    if (address - at(number) >= kMaxOverrun) continue;
    const uint64_t passed = number - std::exchange(passed_, number);
    losses_ = unasked && number < told_ && passed < kQuickSuccession ? losses_ + 1 : 0;
    told_ = losses_ == kLossesToTellAgain ? passed_ : std::max(told_, passed_);
    // A thread that has left the trail can come near one of so many probes by chance.
    const bool is_sure = std::exchange(was_on_trail_, true) && address == at(number);
    return is_sure ? passed : 0;
  }
  was_on_trail_ = false;
  return std::nullopt;
}

}  // namespace pagelend::ahead
