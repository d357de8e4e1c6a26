#include "ahead/verifier/rules.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <optional>

namespace pagelend::verifier {
namespace {

using Operand = ZydisDecodedOperand;
using enum Step::Flow;

constexpr unsigned kLargestStoreBits = 512;

/// All that these can do shows in their operands.
constexpr ZydisISAExt kArithmetic[] = {
    ZYDIS_ISA_EXT_ADOX_ADCX, ZYDIS_ISA_EXT_AES,        ZYDIS_ISA_EXT_AVX,
    ZYDIS_ISA_EXT_AVX2,      ZYDIS_ISA_EXT_AVX2GATHER, ZYDIS_ISA_EXT_AVX512EVEX,
    ZYDIS_ISA_EXT_AVX512VEX, ZYDIS_ISA_EXT_AVXAES,     ZYDIS_ISA_EXT_BMI1,
    ZYDIS_ISA_EXT_BMI2,      ZYDIS_ISA_EXT_F16C,       ZYDIS_ISA_EXT_FMA,
    ZYDIS_ISA_EXT_LZCNT,     ZYDIS_ISA_EXT_MMX,        ZYDIS_ISA_EXT_MOVBE,
    ZYDIS_ISA_EXT_PAUSE,     ZYDIS_ISA_EXT_PCLMULQDQ,  ZYDIS_ISA_EXT_SHA,
    ZYDIS_ISA_EXT_SSE,       ZYDIS_ISA_EXT_SSE2,       ZYDIS_ISA_EXT_SSE3,
    ZYDIS_ISA_EXT_SSE4,      ZYDIS_ISA_EXT_SSSE3,      ZYDIS_ISA_EXT_X87};
/// The same among the basic instructions, where others call the kernel or change modes.
constexpr ZydisInstructionCategory kBasic[] = {ZYDIS_CATEGORY_BINARY,   ZYDIS_CATEGORY_BITBYTE,
                                               ZYDIS_CATEGORY_CMOV,     ZYDIS_CATEGORY_CONVERT,
                                               ZYDIS_CATEGORY_DATAXFER, ZYDIS_CATEGORY_LOGICAL,
                                               ZYDIS_CATEGORY_ROTATE,   ZYDIS_CATEGORY_SEMAPHORE,
                                               ZYDIS_CATEGORY_SETCC,    ZYDIS_CATEGORY_SHIFT};
constexpr ZydisMnemonic kOthers[] = {ZYDIS_MNEMONIC_CLC, ZYDIS_MNEMONIC_CMC,  ZYDIS_MNEMONIC_LAHF,
                                     ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_SAHF, ZYDIS_MNEMONIC_STC,
                                     ZYDIS_MNEMONIC_UD2};
/// With a register for the bit's number, these write far from their operand.
constexpr ZydisMnemonic kBitWriters[] = {ZYDIS_MNEMONIC_BTC, ZYDIS_MNEMONIC_BTR,
                                         ZYDIS_MNEMONIC_BTS};

/// Each of these may choose among instructions with one opcode, of which one loads and one stores.
constexpr uint8_t kChoosingPrefixes[] = {0x66, 0xf2, 0xf3};
/// Only here do the manuals allow two: one chooses, and 66 gives the width.
constexpr ZydisMnemonic kChosenAndNarrowed[] = {ZYDIS_MNEMONIC_CRC32, ZYDIS_MNEMONIC_LZCNT,
                                                ZYDIS_MNEMONIC_POPCNT, ZYDIS_MNEMONIC_TZCNT};

constexpr ZydisRegisterClass kPlainClasses[] = {
    ZYDIS_REGCLASS_GPR8, ZYDIS_REGCLASS_GPR16, ZYDIS_REGCLASS_GPR32, ZYDIS_REGCLASS_GPR64,
    ZYDIS_REGCLASS_X87,  ZYDIS_REGCLASS_MMX,   ZYDIS_REGCLASS_XMM,   ZYDIS_REGCLASS_YMM,
    ZYDIS_REGCLASS_ZMM,  ZYDIS_REGCLASS_MASK,  ZYDIS_REGCLASS_FLAGS};
constexpr ZydisRegister kPlainRegisters[] = {ZYDIS_REGISTER_MXCSR, ZYDIS_REGISTER_X87CONTROL,
                                             ZYDIS_REGISTER_X87STATUS, ZYDIS_REGISTER_X87TAG};

bool is_in(auto value, const auto& list) { return std::ranges::count(list, value) > 0; }

struct Instruction : ZydisDecodedInstruction {
  std::span<const Operand> operands() const { return std::span(room).first(operand_count); }

  std::array<Operand, ZYDIS_MAX_OPERAND_COUNT> room;
};

std::optional<Instruction> decode(std::span<const uint8_t> code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Instruction found{};
  if (!ZYAN_SUCCESS(
          ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &found, found.room.data()))) {
    return std::nullopt;
  }
  return found;
}

bool has_needless_prefix(const Instruction& one) {
  int choices = 0;
  for (const auto& prefix : std::span(one.raw.prefixes).first(one.raw.prefix_count)) {
    if (prefix.type == ZYDIS_PREFIX_TYPE_IGNORED) return true;
    if (is_in(prefix.value, kChoosingPrefixes)) ++choices;
  }
  return choices > (is_in(one.mnemonic, kChosenAndNarrowed) ? 2 : 1);
}

// The opcodes beside these two no-ops are where new processors get new instructions.
bool is_listed(const Instruction& one) {
  if (one.mnemonic == ZYDIS_MNEMONIC_NOP) return one.opcode == 0x90 || one.opcode == 0x1f;
  if (one.meta.isa_ext != ZYDIS_ISA_EXT_BASE && one.meta.isa_ext != ZYDIS_ISA_EXT_LONGMODE) {
    return is_in(one.meta.isa_ext, kArithmetic);
  }
  return is_in(one.meta.category, kBasic) || is_in(one.mnemonic, kOthers);
}

bool is_confined(const Instruction& one, const Operand& store) {
  const bool takes_a_far_bit =
      is_in(one.mnemonic, kBitWriters) && one.room[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
  return store.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN && !takes_a_far_bit &&
         store.mem.type == ZYDIS_MEMOP_TYPE_MEM && store.mem.segment == ZYDIS_REGISTER_GS &&
         one.address_width == 32 && store.size <= kLargestStoreBits;
}

Refusal judge_operands(const Instruction& one) {
  for (const Operand& operand : one.operands()) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
        !is_in(ZydisRegisterGetClass(operand.reg.value), kPlainClasses) &&
        !is_in(operand.reg.value, kPlainRegisters)) {
      return Refusal::special_register;
    }
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) continue;
    if ((one.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 || one.mnemonic == ZYDIS_MNEMONIC_XCHG) {
      return Refusal::atomic;
    }
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0 && !is_confined(one, operand)) {
      return Refusal::unconfined_store;
    }
  }
  return Refusal::none;
}

// With a prefix, some processors read a shorter distance and cut the target to 16 bits.
Step judge_jump(const Instruction& one) {
  const bool always = one.mnemonic == ZYDIS_MNEMONIC_JMP;
  if (one.raw.prefix_count > 0 || one.room[0].type != ZYDIS_OPERAND_TYPE_IMMEDIATE ||
      one.meta.isa_ext != ZYDIS_ISA_EXT_BASE) {
    return {Refusal::unconfined_jump};
  }
  return {.length = one.length,
          .flow = always ? jumps : branches,
          .distance = static_cast<int32_t>(one.room[0].imm.value.s),
          .distance_bytes = static_cast<uint8_t>(one.raw.imm[0].size / 8)};
}

/// The length of the jump through the table that follows, if `first` has chosen its slot.
std::optional<uint8_t> jump_through_table(const Instruction& first, std::span<const uint8_t> rest) {
  if (first.mnemonic != ZYDIS_MNEMONIC_MOVZX || first.operand_width != 32) return std::nullopt;
  const std::optional<Instruction> jump = decode(rest);
  if (!jump || jump->mnemonic != ZYDIS_MNEMONIC_JMP || has_needless_prefix(*jump) ||
      jump->meta.branch_type != ZYDIS_BRANCH_TYPE_NEAR ||
      (jump->attributes & ZYDIS_ATTRIB_HAS_OPERANDSIZE) != 0 ||
      jump->room[0].type != ZYDIS_OPERAND_TYPE_MEMORY) {
    return std::nullopt;
  }
  const auto& slot = jump->room[0].mem;
  const ZydisRegister chosen =
      ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, first.room[0].reg.value);
  const bool is_in_table = slot.segment == ZYDIS_REGISTER_GS && slot.base == ZYDIS_REGISTER_NONE &&
                           slot.index == chosen && slot.scale == sizeof(uint64_t) &&
                           slot.disp.value == -kJumpTableBytes;
  return is_in_table ? std::optional(jump->length) : std::nullopt;
}

}  // namespace

Step judge_step(std::span<const uint8_t> code) {
  const std::optional<Instruction> one = decode(code);
  if (!one) return {Refusal::undecodable};
  if (has_needless_prefix(*one)) return {Refusal::needless_prefix};
  if (one->meta.category == ZYDIS_CATEGORY_COND_BR ||
      one->meta.category == ZYDIS_CATEGORY_UNCOND_BR) {
    return judge_jump(*one);
  }
  if (!is_listed(*one)) return {Refusal::unlisted_instruction};
  if (const Refusal refusal = judge_operands(*one); refusal != Refusal::none) return {refusal};
  if (const auto jump = jump_through_table(*one, code.subspan(one->length))) {
    return {.length = static_cast<uint8_t>(one->length + *jump), .flow = leaves};
  }
  return {.length = one->length, .flow = one->mnemonic == ZYDIS_MNEMONIC_UD2 ? leaves : goes_on};
}

}  // namespace pagelend::verifier
