#pragma once

#include "ahead/scout/code_buffer.h"
#include "ahead/scout/instruction.h"

namespace pagelend::ahead {

/// Appends code that does what the block does, but to the scout's copies of memory, and that exits
/// in place of a system call. Instructions that touch no memory are copied as they are.
void translate(std::span<const Instruction> block, CodeBuffer& code);

}  // namespace pagelend::ahead
