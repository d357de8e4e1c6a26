#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace pagelend::job {

/// The kernel's page, of which pagelend's is two.
inline constexpr size_t kOsPageBytes = 4096;

constexpr uintptr_t round_down(uintptr_t value, size_t unit) { return value - value % unit; }
constexpr uintptr_t round_up(uintptr_t value, size_t unit) {
  return round_down(value + unit - 1, unit);
}

/// Addresses in a job, from `start` to just before `end`.
struct Range {
  uintptr_t start = 0;
  uintptr_t end = 0;

  bool operator==(const Range&) const = default;
  constexpr size_t bytes() const { return end - start; }
  constexpr bool empty() const { return end <= start; }
  constexpr bool contains(uintptr_t address) const { return start <= address && address < end; }
  constexpr bool overlaps(Range other) const { return !within(other).empty(); }
  constexpr Range within(Range other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
};
inline constexpr Range kEverywhere{0, uintptr_t{1} << 57U};

}  // namespace pagelend::job
