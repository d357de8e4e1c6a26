#include "ahead/scout/probe_trail.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// Where a blind run reads one cell of a hash table, the thread may go on through the next ones.
constexpr uint64_t kMaxOverrun = 1024;
/// A load that walks through memory is named once for each stretch of this size.
constexpr uint64_t kStretchBytes = 64;

}  // namespace

size_t ProbeTrail::tell(std::span<Sighting> into) {
  told_ = log_.count - std::min(untold(), log_.addresses.size());
  size_t filled = 0;
  for (; told_ < log_.count && filled < into.size(); ++told_) {
    if (filled > 0 && at(told_) / kStretchBytes == at(told_ - 1) / kStretchBytes) continue;
    into[filled++] = {.address = at(told_)};
  }
  return filled;
}

std::optional<uint32_t> ProbeTrail::follow(uint64_t address) {
  passed_ = log_.count - std::min(lead(), log_.addresses.size());
  for (uint64_t number = passed_; number < log_.count; ++number) {
    if (address - at(number) < kMaxOverrun) return number - std::exchange(passed_, number);
  }
  return std::nullopt;
}

}  // namespace pagelend::ahead
