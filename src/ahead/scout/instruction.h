#pragma once

#include <Zydis/Zydis.h>

#include <array>
#include <span>
#include <vector>

#include "ahead/lines.h"
#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// One bit for each general register.
using RegisterSet = uint16_t;

struct Instruction {
  uint64_t address = 0;
  std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
  ZydisDecodedInstruction info{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  /// The general registers that it reads or writes.
  RegisterSet uses = 0;
  /// It names ah, bh, ch or dh, and so cannot name r8 to r15.
  bool high_byte = false;
  /// It or a later instruction may read the status flags as they are before it.
  bool flags_live = false;
  /// Set if it is a patched load that is to read zeros, and log the address.
  const PatchedLoad* blind = nullptr;

  uint64_t next() const { return address + info.length; }
  bool branches() const;
  /// Whether it could change the scout itself, even with its memory operand redirected.
  bool escapes() const;
  /// Where a direct branch goes, or what an operand relative to rip names.
  uint64_t absolute(const ZydisDecodedOperand& operand) const;
  /// Null if it has none. Hidden operands count.
  const ZydisDecodedOperand* memory_operand() const;
};

/// The instructions from `address` up to and including the first branch, or fewer. Empty if there
/// is no instruction at the address. They are the program's own, as before any patch.
std::vector<Instruction> decode_block(const JobMemory& job, uint64_t address,
                                      std::span<const PatchedLoad> patched);

/// The number of the general register that contains this one, or -1.
int general_register(ZydisRegister name);

}  // namespace pagelend::ahead
