#include "ahead/scout/runtime_writer.h"

#include <set>

namespace pagelend::ahead {
namespace {

using namespace Xbyak::util;  // NOLINT(*-using-namespace): the registers' names.

constexpr int kWord = sizeof(uint64_t);

void require(bool is_so, uint64_t address) {
  if (!is_so) throw std::logic_error(fmt::format("the runtime cannot run at {:x}", address));
}

Instruction own_instruction(uint64_t address) {
  const auto found =
      decode({reinterpret_cast<const std::byte*>(address), ZYDIS_MAX_INSTRUCTION_LENGTH}, address);
  require(found.has_value(), address);
  return *found;  // NOLINT(*-unchecked-optional-access)
}

bool goes_on(const Instruction& instruction) {
  const ZydisInstructionCategory category = instruction.info.meta.category;
  return category != ZYDIS_CATEGORY_RET && category != ZYDIS_CATEGORY_UNCOND_BR &&
         instruction.info.mnemonic != ZYDIS_MNEMONIC_UD2;
}

}  // namespace

// The caller may count on any register that the function leaves alone.
void RuntimeWriter::call(uint64_t function) {
  code_.lea(rsp, ptr[rsp - kWord]);
  code_.mov(dword[code_.in_span(esp)], code_.next_slot());
  code_.jmp(labels_[function]);
  code_.new_slot(code_.here());
  code_.mov(r11, qword[code_.at(&code_.state().spilled)]);
}

void RuntimeWriter::finish() {
  std::set<uint64_t> reached;
  std::vector<uint64_t> open;
  open.reserve(labels_.size());
  for (const auto& [address, label] : labels_) open.push_back(address);
  while (!open.empty()) {
    const uint64_t address = open.back();
    open.pop_back();
    if (!reached.insert(address).second) continue;
    const Instruction instruction = own_instruction(address);
    if (const std::optional<uint64_t> target = instruction.target()) {
      labels_[open.emplace_back(*target)];
    }
    if (goes_on(instruction)) open.push_back(instruction.next());
  }
  for (const uint64_t address : reached) {
    if (const auto label = labels_.find(address); label != labels_.end()) code_.L(label->second);
    write(own_instruction(address));
  }
}

void RuntimeWriter::write(const Instruction& instruction) {
  const ZydisInstructionCategory category = instruction.info.meta.category;
  const ZydisDecodedOperand* memory = instruction.memory_operand();
  if (instruction.does_nothing()) return;
  require(!instruction.uses_vectors, instruction.address);
  if (const std::optional<uint64_t> target = instruction.target()) {
    if (category == ZYDIS_CATEGORY_CALL) return call(*target);
    if (category == ZYDIS_CATEGORY_UNCOND_BR) return code_.jmp(labels_[*target]);
    code_.jump_if(instruction.condition(), labels_[*target]);
  } else if (category == ZYDIS_CATEGORY_RET) {
    code_.mov(qword[code_.at(&code_.state().spilled)], r11);
    code_.lea(rsp, ptr[rsp + kWord]);
    code_.jump_to_slot(r11, word[code_.in_span(esp - kWord)]);
  } else if (category == ZYDIS_CATEGORY_PUSH || category == ZYDIS_CATEGORY_POP) {
    require(instruction.operands[0].type == ZYDIS_OPERAND_TYPE_REGISTER, instruction.address);
    const Xbyak::Reg64 value(general_register(instruction.operands[0].reg.value));
    category == ZYDIS_CATEGORY_PUSH ? code_.push_register(value) : code_.pop_register(value);
  } else if (instruction.info.mnemonic == ZYDIS_MNEMONIC_SYSCALL) {
    write_question();
  } else if (memory != nullptr) {
    write_access(instruction, *memory);
  } else {
    code_.db(instruction.bytes.data(), instruction.info.length);
  }
}

void RuntimeWriter::write_access(const Instruction& instruction,
                                 const ZydisDecodedOperand& memory) {
  require(memory.mem.base != ZYDIS_REGISTER_RIP, instruction.address);
  std::span bytes = std::span(instruction.bytes).first(instruction.info.length);
  if (memory.mem.segment == ZYDIS_REGISTER_FS) {
    bytes = bytes.subspan(1);
  } else if (memory.mem.type != ZYDIS_MEMOP_TYPE_AGEN) {
    instruction.info.address_width == 32 ? code_.putSeg(gs) : void(code_.in_span({}));
  }
  code_.db(bytes.data(), bytes.size());
}

// The way out and back changes what a system call does, and the stack pointer.
void RuntimeWriter::write_question() {
  MachineState& state = code_.state();
  code_.mov(qword[code_.at(&state.spilled)], rsp);
  code_.mov(dword[code_.at(&state.asking_slot)], code_.next_slot());
  code_.mov(eax, CodeBuffer::kExitSlot);
  code_.jump_to_slot(rax, ax);
  code_.new_slot(code_.here());
  code_.mov(rsp, qword[code_.at(&state.spilled)]);
}

}  // namespace pagelend::ahead
