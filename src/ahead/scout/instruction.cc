#include "ahead/scout/instruction.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pagelend::ahead {
namespace {

std::span<const ZydisDecodedOperand> operands_of(const Instruction& instruction) {
  return {instruction.operands.data(), instruction.info.operand_count};
}

RegisterSet set_of(ZydisRegister name) {
  const int number = general_register(name);
  return number < 0 ? 0 : 1U << static_cast<unsigned>(number);
}

// A write of less than 32 bits keeps the rest, and `bsf` keeps all if it finds no bit.
void note_register(Instruction& instruction, const ZydisDecodedOperand& operand) {
  const ZydisRegister name = operand.reg.value;
  const ZydisRegisterClass kind = ZydisRegisterGetClass(name);
  const bool kills = operand.actions == ZYDIS_OPERAND_ACTION_WRITE && operand.size >= 32 &&
                     instruction.info.meta.category != ZYDIS_CATEGORY_BITBYTE;
  (kills ? instruction.kills : instruction.reads) |= set_of(name);
  instruction.high_byte |= name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
  instruction.uses_vectors |= kind >= ZYDIS_REGCLASS_XMM && kind <= ZYDIS_REGCLASS_ZMM;
}

void note_registers(Instruction& instruction) {
  if (instruction.does_nothing()) return;
  const auto all = operands_of(instruction);
  for (const ZydisDecodedOperand& operand : all) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) note_register(instruction, operand);
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) continue;
    instruction.addresses |= set_of(operand.mem.base) | set_of(operand.mem.index);
  }
  if (instruction.info.mnemonic == ZYDIS_MNEMONIC_XOR && all[0].size >= 32 &&
      all[0].type == all[1].type && all[0].reg.value == all[1].reg.value) {
    instruction.kills = std::exchange(instruction.reads, 0);
  }
  if (const ZydisAccessedFlags* flags = instruction.info.cpu_flags) {
    const auto written = flags->modified | flags->set_0 | flags->set_1 | flags->undefined;
    instruction.kills |= written << 16U & kAllFlags;
    instruction.reads |= flags->tested << 16U & kAllFlags;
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

bool Instruction::does_nothing() const {
  return info.meta.category == ZYDIS_CATEGORY_NOP || info.meta.category == ZYDIS_CATEGORY_WIDENOP ||
         info.meta.category == ZYDIS_CATEGORY_CET;
}

std::optional<uint64_t> Instruction::target() const {
  if (operands[0].type != ZYDIS_OPERAND_TYPE_IMMEDIATE || operands[0].imm.is_relative == 0) {
    return std::nullopt;
  }
  return absolute(operands[0]);
}

bool Instruction::has_condition() const {
  const uint8_t family = info.opcode & 0xf0U;
  return info.meta.category == ZYDIS_CATEGORY_COND_BR && (family == 0x70 || family == 0x80);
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

std::optional<Instruction> decode(Bytes code, uint64_t address) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  std::optional<Instruction> found(std::in_place);
  found->address = address;
  if (ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &found->info,
                                          found->operands.data()))) {
    std::memcpy(found->bytes.data(), code.data(), found->info.length);
    note_registers(*found);
  } else {
    found.reset();
  }
  return found;
}

}  // namespace pagelend::ahead
