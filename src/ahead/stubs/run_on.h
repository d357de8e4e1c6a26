#pragma once

#include <emmintrin.h>

#include "abi/line_window.h"

namespace pagelend::lines {

/// Guesses whether a probe at this offset goes on into the next line. In a hash table it ends at
/// the first empty cell, which is usually zeros. A line without any is taken for other data, of
/// which a little is read.
inline bool may_run_on(std::span<const std::byte> line, size_t offset) {
  constexpr size_t kCellBytes = 4;
  constexpr size_t kUsualReach = 64;
  uint64_t empty = 0;
  // NOLINTBEGIN(*-simd-intrinsics, *-reinterpret-cast)
  for (size_t at = 0; at < kLineBytes; at += sizeof(__m128i)) {
    const __m128i cells = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&line[at]));
    const int zeros =
        _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(cells, _mm_setzero_si128())));
    empty |= static_cast<uint64_t>(zeros) << at / kCellBytes;
  }
  // NOLINTEND(*-simd-intrinsics, *-reinterpret-cast)
  return empty == 0 ? offset + kUsualReach >= kLineBytes : empty >> offset / kCellBytes == 0;
}

}  // namespace pagelend::lines
