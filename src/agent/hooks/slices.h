#pragma once

// The kernel holds the process's mapping lock for a whole call, and a node that needs that lock
// serves nobody meanwhile. So long calls are made a slice at a time.

#include <algorithm>

#include "agent/process.h"

namespace pagelend::agent {

inline constexpr size_t kSliceBytes = size_t{32} << 20U;

/// Gives slices of the range to `take` in order, until that refuses one or only the last is left.
/// Returns the count of bytes that were taken.
template <class Take>
size_t take_slices(uintptr_t start, size_t bytes, Take take) {
  // A vast range is mostly untouched.
  constexpr size_t kMaxSlices = 2048;
  // The kernel refuses a range that passes it, and must then have done nothing.
  constexpr uintptr_t kLastAddress = 0x7ffffffff000;
  const Range range = pages_at(start, bytes);
  if (bytes <= kSliceBytes || process->control == nullptr || range.empty() ||
      range.end > kLastAddress) {
    return 0;
  }
  const size_t step = round_up(bytes / kMaxSlices, kSliceBytes);
  for (uintptr_t at = start;;) {
    const uintptr_t end = round_down(at, kSliceBytes) + step;
    if (end >= range.end || !take(at, end - at)) return at - start;
    at = end;
  }
}

/// Makes a call that may be repeated. If a slice fails, the whole call says why.
template <class Call>
long in_slices(uintptr_t start, size_t bytes, Call call) {
  const size_t done =
      take_slices(start, bytes, [&](uintptr_t at, size_t part) { return !failed(call(at, part)); });
  return done > 0 && !failed(call(start + done, bytes - done)) ? 0 : call(start, bytes);
}

}  // namespace pagelend::agent
