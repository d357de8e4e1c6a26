#pragma once

#include <emmintrin.h>

#include <bit>
#include <span>

#include "agent/base/system.h"
#include "agent/entering/instructions.h"

namespace pagelend::agent {

/// Visits the offset of each pair of bytes that could be a `syscall` instruction.
template <class Visit>
void for_each_system_call(Code code, Visit visit) {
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

/// What machine code seems to ask for by `syscall` instructions of its own.
struct RawCalls {
  /// Adds what it finds in `code`, which is loaded at `address`.
  void search(Code code, uintptr_t address);
  /// The same for the one call that follows `code`, but for rings.
  void add_call(Code code);
  void add_number(uint32_t number);
  /// The same for all the code in an ELF file. Only one thread at a time may call it.
  void search_file(long file);

  /// mmap or madvise. Go's programs call them so, and some of Rust's.
  bool changes_memory = false;
  bool calls_mprotect = false;
  bool calls_mremap = false;
  /// Any call that reads or maps a file, or submits AIO.
  bool reads = false;
  /// Each loads io_uring_setup's number, goes on with instructions that would do the same at
  /// another address, and ends just before the `syscall`. Unused ones are empty.
  std::array<Range, 32> ring_sites{};
};

/// Those in the running program's own file.
RawCalls raw_calls_of_program();

}  // namespace pagelend::agent
