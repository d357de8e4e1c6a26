#include "ahead/scout/instruction.h"

#include <algorithm>
#include <ranges>

namespace pagelend::ahead {
namespace {

constexpr size_t kMaxBlockBytes = 256;
constexpr ZydisAccessedFlagsMask kStatusFlags =
    ZYDIS_CPUFLAG_CF | ZYDIS_CPUFLAG_PF | ZYDIS_CPUFLAG_ZF | ZYDIS_CPUFLAG_SF | ZYDIS_CPUFLAG_OF;

std::span<const ZydisDecodedOperand> operands_of(const Instruction& instruction) {
  return {instruction.operands.data(), instruction.info.operand_count};
}

void note_registers(Instruction& instruction) {
  const auto note = [&](ZydisRegister name) {
    const int number = general_register(name);
    if (number >= 0) instruction.uses |= 1U << static_cast<unsigned>(number);
    instruction.high_byte |= name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
  };
  for (const ZydisDecodedOperand& operand : operands_of(instruction)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) note(operand.reg.value);
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) continue;
    note(operand.mem.base);
    note(operand.mem.index);
  }
}

// Compilers keep no flags across a call or a return.
void note_live_flags(std::vector<Instruction>& block) {
  ZydisAccessedFlagsMask live = kStatusFlags;
  for (Instruction& instruction : std::views::reverse(block)) {
    const ZydisInstructionCategory category = instruction.info.meta.category;
    if (category == ZYDIS_CATEGORY_CALL || category == ZYDIS_CATEGORY_RET) live = 0;
    if (const ZydisAccessedFlags* flags = instruction.info.cpu_flags) {
      live &= ~(flags->modified | flags->set_0 | flags->set_1 | flags->undefined);
      live |= flags->tested & kStatusFlags;
    }
    instruction.flags_live = live != 0;
  }
}

}  // namespace

int general_register(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  return whole >= ZYDIS_REGISTER_RAX && whole <= ZYDIS_REGISTER_R15 ? whole - ZYDIS_REGISTER_RAX
                                                                    : -1;
}

bool Instruction::branches() const {
  return std::ranges::any_of(operands_of(*this), [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
           ZydisRegisterGetClass(operand.reg.value) == ZYDIS_REGCLASS_IP;
  });
}

bool Instruction::escapes() const {
  const auto all = operands_of(*this);
  const auto is_segment = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
           ZydisRegisterGetClass(operand.reg.value) == ZYDIS_REGCLASS_SEGMENT;
  };
  switch (info.meta.category) {
    case ZYDIS_CATEGORY_RDWRFSGS:
    case ZYDIS_CATEGORY_PKU:
    case ZYDIS_CATEGORY_CLZERO:
    case ZYDIS_CATEGORY_MOVDIR:
    case ZYDIS_CATEGORY_ENQCMD:
    case ZYDIS_CATEGORY_AMX_TILE:
      return true;
    case ZYDIS_CATEGORY_BITBYTE:  // A bit number in a register can reach far past the operand.
      return info.operand_count_visible == 2 && all[0].type == ZYDIS_OPERAND_TYPE_MEMORY &&
             all[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
    default:
      return std::ranges::any_of(all, is_segment);
  }
}

uint64_t Instruction::absolute(const ZydisDecodedOperand& operand) const {
  ZyanU64 result = 0;
  ZydisCalcAbsoluteAddress(&info, &operand, address, &result);
  return result;
}

const ZydisDecodedOperand* Instruction::memory_operand() const {
  const auto all = operands_of(*this);
  const auto found = std::ranges::find(all, ZYDIS_OPERAND_TYPE_MEMORY, &ZydisDecodedOperand::type);
  return found == all.end() ? nullptr : &*found;
}

std::vector<Instruction> decode_block(const JobMemory& job, uint64_t address,
                                      std::span<const PatchedLoad> patched) {
  std::array<std::byte, kMaxBlockBytes> code{};
  Bytes rest(code.data(), job.read_present(address, code));
  for (const PatchedLoad& load : patched) {
    for (size_t i = 0; i < std::min(load.length, load.original.size()); ++i) {
      const uint64_t offset = load.address + i - address;
      if (offset < code.size()) code[offset] = std::byte{load.original[i]};
    }
  }
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);

  std::vector<Instruction> block;
  while (block.empty() || !block.back().branches()) {
    Instruction instruction{.address = address};
    if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, rest.data(), rest.size(), &instruction.info,
                                           instruction.operands.data()))) {
      break;
    }
    std::memcpy(instruction.bytes.data(), rest.data(), instruction.info.length);
    note_registers(instruction);
    rest = rest.subspan(instruction.info.length);
    address = instruction.next();
    block.push_back(instruction);
  }
  note_live_flags(block);
  return block;
}

}  // namespace pagelend::ahead
