#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace pagelend {

/// Datagrams since the node started.
struct WireCounters {
  uint64_t sent = 0;
  uint64_t sent_bytes = 0;
  uint64_t received = 0;
  uint64_t received_bytes = 0;
  /// The kernel would not take them: a full socket buffer, or no route.
  uint64_t unsent = 0;

  // Received and ignored.
  /// Not all of its pieces came.
  uint64_t incomplete = 0;
  uint64_t other_version = 0;
  /// Made with a key that this node does not have.
  uint64_t bad_key = 0;
  /// Cut short, altered or forged.
  uint64_t damaged = 0;
  uint64_t replays = 0;
  /// For an earlier daemon at this address.
  uint64_t other_boot = 0;
  /// Authentic, but not a message that this node knows.
  uint64_t malformed = 0;
};

using WireCounts = std::array<uint64_t, sizeof(WireCounters) / sizeof(uint64_t)>;

inline WireCounters& operator+=(WireCounters& counters, const WireCounters& more) {
  auto sums = std::bit_cast<WireCounts>(counters);
  for (std::size_t at = 0; const uint64_t count : std::bit_cast<WireCounts>(more))
    sums.at(at++) += count;
  return counters = std::bit_cast<WireCounters>(sums);
}

}  // namespace pagelend
