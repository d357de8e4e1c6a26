#pragma once

#include <Zydis/Zydis.h>

#include <span>
#include <vector>

#include "lines/program.h"

namespace pagelend::lines {

struct Instruction {
  uint64_t address = 0;
  ZydisDecodedInstruction info{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  bool is_patched = false;
};

/// Appends the ops that do what the instruction does, as far as addresses may depend on that. Other
/// results become unknown. The `constant` of a branch is still its target's address.
void lower(const Instruction& instruction, std::vector<Op>& ops);

}  // namespace pagelend::lines
