#include "ahead/stubs/load.h"

#include <algorithm>
#include <cstring>

namespace pagelend::lines {
namespace {

/// Each reads its whole operand at any alignment, reads no more, and cannot trap once it has it.
constexpr ZydisMnemonic kMovable[] = {
    ZYDIS_MNEMONIC_MOV,     ZYDIS_MNEMONIC_MOVZX,  ZYDIS_MNEMONIC_MOVSX,  ZYDIS_MNEMONIC_MOVSXD,
    ZYDIS_MNEMONIC_MOVBE,   ZYDIS_MNEMONIC_CMP,    ZYDIS_MNEMONIC_TEST,   ZYDIS_MNEMONIC_ADD,
    ZYDIS_MNEMONIC_ADC,     ZYDIS_MNEMONIC_SUB,    ZYDIS_MNEMONIC_SBB,    ZYDIS_MNEMONIC_AND,
    ZYDIS_MNEMONIC_OR,      ZYDIS_MNEMONIC_XOR,    ZYDIS_MNEMONIC_IMUL,   ZYDIS_MNEMONIC_POPCNT,
    ZYDIS_MNEMONIC_ANDN,    ZYDIS_MNEMONIC_SHLX,   ZYDIS_MNEMONIC_SHRX,   ZYDIS_MNEMONIC_SARX,
    ZYDIS_MNEMONIC_MOVD,    ZYDIS_MNEMONIC_MOVQ,   ZYDIS_MNEMONIC_MOVSS,  ZYDIS_MNEMONIC_MOVSD,
    ZYDIS_MNEMONIC_MOVDQU,  ZYDIS_MNEMONIC_MOVUPS, ZYDIS_MNEMONIC_MOVUPD, ZYDIS_MNEMONIC_VMOVD,
    ZYDIS_MNEMONIC_VMOVQ,   ZYDIS_MNEMONIC_VMOVSS, ZYDIS_MNEMONIC_VMOVSD, ZYDIS_MNEMONIC_VMOVDQU,
    ZYDIS_MNEMONIC_VMOVUPS, ZYDIS_MNEMONIC_VMOVUPD};

/// The prefix for the cs segment, which changes nothing about a jump.
constexpr uint8_t kIdlePrefix = 0x2e;
/// The idle segments. With one, an instruction does all that it would without.
constexpr uint8_t kSkippablePrefixes[] = {0x26, 0x2e, 0x36, 0x3e};
constexpr uint8_t kJumpOpcode = 0xe9;

bool is_stack_pointer(ZydisRegister name) {
  return ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name) == ZYDIS_REGISTER_RSP;
}

bool is_plain_pointer(ZydisRegister name) {
  return name == ZYDIS_REGISTER_NONE ||
         (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_GPR64 && !is_stack_pointer(name));
}

bool is_plain_memory(const ZydisDecodedOperand& operand) {
  const auto& memory = operand.mem;
  return memory.type == ZYDIS_MEMOP_TYPE_MEM &&
         operand.visibility == ZYDIS_OPERAND_VISIBILITY_EXPLICIT &&
         memory.base != ZYDIS_REGISTER_NONE && is_plain_pointer(memory.base) &&
         is_plain_pointer(memory.index) && memory.segment != ZYDIS_REGISTER_FS &&
         memory.segment != ZYDIS_REGISTER_GS;
}

}  // namespace

std::optional<Load> Load::decode(uint64_t address, const Code& code) {
  Load load;
  load.address_ = address;
  load.code_ = code;
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &load.info_,
                                         load.operands_.data()))) {
    return std::nullopt;
  }
  load.memory_ =
      std::ranges::find(load.operands_, ZYDIS_OPERAND_TYPE_MEMORY, &ZydisDecodedOperand::type) -
      load.operands_.begin();
  return load.is_movable() ? std::optional(load) : std::nullopt;
}

// A stub moves the stack pointer, and a mask would let the instruction skip part of its operand.
bool Load::is_movable() const {
  if (memory_ >= info_.operand_count_visible) return false;
  if (std::ranges::count(kMovable, info_.mnemonic) == 0 ||
      (operands_[memory_].actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0 ||
      operands_[memory_].size > 8 * StubFrame::kMaxOperandBytes ||
      (info_.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY &&
       info_.encoding != ZYDIS_INSTRUCTION_ENCODING_VEX) ||
      !is_plain_memory(operands_[memory_])) {
    return false;
  }
  for (const ZydisDecodedOperand& operand : std::span(operands_).first(info_.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
        (is_stack_pointer(operand.reg.value) ||
         ZydisRegisterGetClass(operand.reg.value) == ZYDIS_REGCLASS_SEGMENT)) {
      return false;
    }
  }
  return unpatched().span() <= Patch::kMaxBytes && !from_stack().empty();
}

std::vector<uint8_t> Load::from_stack() const {
  ZydisEncoderRequest request;
  if (ZYAN_FAILED(ZydisEncoderDecodedInstructionToEncoderRequest(
          &info_, operands_.data(), info_.operand_count_visible, &request))) {
    return {};
  }
  auto& memory = request.operands[memory_].mem;
  memory = {.base = ZYDIS_REGISTER_RSP,
            .displacement = offsetof(StubFrame, operand),
            .size = memory.size};
  request.prefixes = 0;
  std::vector<uint8_t> bytes(ZYDIS_MAX_INSTRUCTION_LENGTH);
  ZyanUSize length = bytes.size();
  if (ZYAN_FAILED(ZydisEncoderEncodeInstruction(&request, bytes.data(), &length))) return {};
  bytes.resize(length);
  return bytes;
}

Patch Load::unpatched() const {
  uint8_t skippable = 0;
  while (std::ranges::count(kSkippablePrefixes, code_.at(skippable)) > 0) ++skippable;
  return {address_, info_.length, skippable, code_, code_};
}

std::vector<Load::Jump> Load::jumps() const {
  // The stub must reach the load again from wherever it ends.
  constexpr int64_t kFarthest = (int64_t{1} << 31U) - 2 * Layout::kStubMappingBytes;
  std::vector<Jump> jumps;
  const Patch patch = unpatched();
  if (address_ % job::kOsPageBytes + patch.changed_bytes() > job::kOsPageBytes) return jumps;
  const size_t end = patch.span() > patch.length ? patch.length : patch.skippable + 1;
  for (size_t prefixes = patch.skippable; prefixes < end; ++prefixes) {
    const size_t free_bits = 8 * std::min<size_t>(info_.length - prefixes - 1, sizeof(int32_t));
    int32_t distance = 0;
    std::memcpy(&distance, &code_[prefixes + 1], sizeof distance);
    const int64_t least = free_bits == 32 ? INT32_MIN : distance >> free_bits << free_bits;
    const auto from = static_cast<int64_t>(address_ + prefixes + kJumpBytes);
    const auto target_at = [&](int64_t offset) {
      return static_cast<uint64_t>(
          std::max<int64_t>(from + std::clamp(offset, -kFarthest, kFarthest), 0));
    };
    const job::Range targets{target_at(least), target_at(least + (int64_t{1} << free_bits))};
    if (!targets.empty()) jumps.push_back({prefixes, targets});
  }
  return jumps;
}

Patch Load::patch(const Jump& jump, uint64_t target) const {
  Patch patch = unpatched();
  const auto distance = static_cast<uint32_t>(target - (address_ + jump.prefixes + kJumpBytes));
  std::fill_n(patch.patched.begin(), jump.prefixes, kIdlePrefix);
  patch.patched[jump.prefixes] = kJumpOpcode;
  std::memcpy(&patch.patched[jump.prefixes + 1], &distance, sizeof distance);
  return patch;
}

}  // namespace pagelend::lines
