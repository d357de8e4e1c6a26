#pragma once

#include "ahead/scout/machine_state.h"

namespace pagelend::ahead::runtime {

/// An address in the job's memory at which bytes can be read. One in the span can be written too.
using Place = uint64_t;

template <class Part>
[[gnu::always_inline]] inline Part& in_span(uint64_t offset) {
  return *reinterpret_cast<Part*>(offset);
}

[[gnu::always_inline]] inline MachineState& state() { return in_span<MachineState>(Span::kState); }

[[gnu::always_inline]] inline Place place_of(const void* own) {
  return state().span + reinterpret_cast<uint64_t>(own);
}

/// The prefix asks for a load that is not kept to the span.
[[gnu::always_inline]] inline uint64_t word_at(Place place) {
  uint64_t word = 0;
  asm volatile("movq %%fs:%a1, %0" : "=r"(word) : "p"(place) : "memory");
  return word;
}

[[gnu::always_inline]] inline uint8_t byte_at(Place place) {
  uint32_t byte = 0;
  asm volatile("movzbl %%fs:(%1), %0" : "=r"(byte) : "r"(place) : "memory");
  return byte;
}

[[gnu::always_inline]] inline void prefetch(Place place) {
  asm volatile("prefetcht0 %%fs:(%0)" : : "r"(place));
}

/// `to` lies in the span.
void move_bytes(Place to, Place from, size_t size);

}  // namespace pagelend::ahead::runtime
