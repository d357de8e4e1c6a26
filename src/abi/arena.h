#pragma once

// The arena: addresses that the kernel does not choose, and that the agent's hooks hand out.
// jobs/mapping_rules.h says what holds there, and journal/decisions/arena.md why it lies where it
// does.

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "abi/range.h"

namespace pagelend::job {

/// Above V8's random hints and the kernel's legacy layout, below programs and AddressSanitizer's
/// heap, and inside one gap of each other sanitizer.
inline constexpr Range kArena{uintptr_t{0x41} << 40U, uintptr_t{0x49} << 40U};

constexpr bool is_in_arena(Range range) { return !range.empty() && range.within(kArena) == range; }

inline constexpr size_t kMostLanes = 8;
/// The kernel reports a fork in the order of addresses. In a process with lanes the main
/// userfaultfd watches this page, and so comes before them all.
inline constexpr Range kFirstAnchor{kArena.start - kOsPageBytes, kArena.start};

/// How one process's arena is divided among its lanes. All zeros if it has none.
struct alignas(2) Stripes {
  /// A move by a multiple of this leaves each page in its lane, whatever the process has or gets.
  static constexpr size_t kPeriod = size_t{1} << 30U;

  /// For a process that may come to have this much. Each stripe is one of the kernel's mappings, of
  /// which a process may have 65,530.
  static constexpr Stripes for_memory(uint64_t bytes, size_t lanes) {
    constexpr uint64_t kMostStripes = 16384;
    constexpr uint64_t kLeastBytes = uint64_t{2} << 20U;
    const uint64_t stripe =
        std::bit_ceil(std::clamp(bytes / kMostStripes, kLeastBytes, kPeriod / kMostLanes));
    return {static_cast<uint8_t>(std::bit_floor(lanes)),
            static_cast<uint8_t>(std::countr_zero(stripe))};
  }

  bool operator==(const Stripes&) const = default;
  constexpr size_t bytes() const { return size_t{1} << bits; }
  /// A move by a multiple of this leaves each page in its lane.
  constexpr size_t period() const { return bytes() * lanes; }
  /// Whether the address has a lane. Any other belongs to the process's main userfaultfd.
  constexpr bool cover(uintptr_t address) const { return lanes != 0 && kArena.contains(address); }
  /// These two are for an address that has one.
  constexpr size_t lane_of(uintptr_t address) const { return (address >> bits) % lanes; }
  constexpr Range stripe_of(uintptr_t address) const {
    return {round_down(address, bytes()), round_down(address, bytes()) + bytes()};
  }

  /// A power of two.
  uint8_t lanes = 0;
  uint8_t bits = 0;
};

}  // namespace pagelend::job
