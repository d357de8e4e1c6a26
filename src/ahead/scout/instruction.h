#pragma once

#include <Zydis/Zydis.h>

#include <array>
#include <optional>
#include <span>

#include "ahead/lines.h"
#include "core/base/types.h"

namespace pagelend::ahead {

/// One bit for each general register, and above those the status flags.
using RegisterSet = uint32_t;
inline constexpr RegisterSet kAllRegisters = 0xffff;
inline constexpr RegisterSet kAllFlags =
    (ZYDIS_CPUFLAG_CF | ZYDIS_CPUFLAG_PF | ZYDIS_CPUFLAG_ZF | ZYDIS_CPUFLAG_SF | ZYDIS_CPUFLAG_OF)
    << 16U;

struct Instruction {
  uint64_t address = 0;
  std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
  ZydisDecodedInstruction info{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  /// What it needs for an address, what else it needs, and what it wholly replaces.
  RegisterSet addresses = 0;
  RegisterSet reads = 0;
  RegisterSet kills = 0;
  /// What a later instruction may need as it is after this one, and at its target.
  RegisterSet live_after = kAllRegisters | kAllFlags;
  RegisterSet live_at_target = kAllRegisters | kAllFlags;
  /// It names ah, bh, ch or dh, and so cannot name r8 to r15.
  bool high_byte = false;
  bool uses_vectors = false;
  /// Set if it is a patched load.
  const PatchedLoad* patch = nullptr;

  uint64_t next() const { return address + info.length; }
  /// What must be kept while its memory is looked up.
  RegisterSet live_in_access() const { return (live_after & ~kills) | reads; }
  bool branches() const;
  bool does_nothing() const;
  /// Where a direct branch goes.
  std::optional<uint64_t> target() const;
  /// Whether it is a `jcc`, and the low half of its opcode.
  bool has_condition() const;
  unsigned condition() const { return info.opcode & 0x0fU; }
  /// What an operand without a register, or relative to rip, names.
  uint64_t absolute(const ZydisDecodedOperand& operand) const;
  /// Null if it has none. Hidden operands count.
  const ZydisDecodedOperand* memory_operand() const;
};

/// The first instruction of this code, which the program has at `address`.
std::optional<Instruction> decode(Bytes code, uint64_t address);

/// The number of the general register that contains this one, or -1.
int general_register(ZydisRegister name);

}  // namespace pagelend::ahead
