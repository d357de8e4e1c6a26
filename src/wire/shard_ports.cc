#include "wire/shard_ports.h"

namespace pagelend {

void ShardPorts::Voice::show_counters() {
  for (size_t at = 0; const uint64_t count : std::bit_cast<WireCounts>(counters))
    shown.at(at++).store(count, std::memory_order_relaxed);
}

ShardPorts::Voice& ShardPorts::take_voice() {
  const auto idle = std::ranges::find(voices, false, &Voice::is_taken);
  Voice& voice = idle != voices.end() ? *idle : voices.emplace_back(settings.keys);
  voice.is_taken = true;
  return voice;
}

WireCounters ShardPorts::counters_with(const WireCounters& own) const {
  auto sums = std::bit_cast<WireCounts>(own);
  for (const Voice& voice : voices) {
    for (size_t at = 0; at < sums.size(); ++at) sums.at(at) += voice.shown.at(at);
  }
  return std::bit_cast<WireCounters>(sums);
}

}  // namespace pagelend
