#pragma once

// What one instruction of a scout may do, if it runs in the job's own memory.
//
// A scout has a *span*, at its gs base. It may read anything, but every store must have the gs
// prefix and an address of 32 bits. The processor then cuts the address before it adds the base, so
// no register's value can lead outside the span. Calls, pushes and string instructions cannot take
// that form, and are refused.

#include <cstddef>
#include <cstdint>
#include <span>
#include "abi/span_limits.h"

namespace pagelend::verifier {

enum class Refusal : uint8_t {
  none,
  undecodable,
  /// Processors and decoders do not all agree on what it means.
  needless_prefix,
  unlisted_instruction,
  special_register,
  unconfined_store,
  /// One that crosses a cache line stalls the whole machine.
  atomic,
  unconfined_jump,
  /// These two concern a whole block.
  runs_off_the_end,
  no_room,
};

struct Step {
  enum class Flow : uint8_t { goes_on, branches, jumps, leaves };

  Refusal refusal = Refusal::none;
  uint8_t length = 0;
  Flow flow = Flow::goes_on;
  /// For one that `branches` or `jumps`: its target from its end, and the size of that number.
  int32_t distance = 0;
  uint8_t distance_bytes = 0;
};

/// Judges the first instruction of the code. The only indirect jump is a pair, which is one step:
///
///     movzx eax, cx                          with any two registers
///     jmp gs:[rax * 8 - kJumpTableBytes]
Step judge_step(std::span<const uint8_t> code);

}  // namespace pagelend::verifier
