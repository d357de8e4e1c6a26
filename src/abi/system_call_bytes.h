#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstddef>
#include <span>

namespace pagelend {

/// Visits the offset of each pair of bytes that could be a `syscall` instruction.
template <class Visit>
void for_each_system_call(std::span<const unsigned char> code, Visit visit) {
  const auto matches = [code](size_t at, char byte) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&code[at]));
    return static_cast<unsigned>(_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte))));
  };
  size_t at = 0;
  for (; at + 17 <= code.size(); at += 16) {
    for (unsigned found = matches(at, 0x0f) & matches(at + 1, 0x05); found != 0; found &= found - 1)
      visit(at + std::countr_zero(found));
  }
  for (; at + 2 <= code.size(); ++at) {
    if (code[at] == 0x0f && code[at + 1] == 0x05) visit(at);
  }
}

}  // namespace pagelend
