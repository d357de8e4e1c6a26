#pragma once

#include "ahead/scout/access_writer.h"

namespace pagelend::ahead {

/// Emits code that does what the block does, but stores only in the span, and exits in place of a
/// system call. Instructions that touch no memory are copied as they are. Nothing that is safe
/// depends on it, since the verifier comes next.
void translate(std::span<const Instruction> block, bool is_blind, CodeBuffer& code);

/// Emits a function that the runtime does in place of the program's.
void translate(StandIn call, CodeBuffer& code);

}  // namespace pagelend::ahead
