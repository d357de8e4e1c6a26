#include "ahead/scout/translator.h"

#include <optional>

#include "ahead/scout/access_writer.h"

namespace pagelend::ahead {
namespace {

using Xbyak::util::rbp, Xbyak::util::rcx, Xbyak::util::rsp, Xbyak::util::ptr, Xbyak::util::qword;

constexpr int kWord = sizeof(uint64_t);
constexpr uint8_t kGsPrefix = 0x65;

bool is_whole_register(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
         ZydisRegisterGetClass(operand.reg.value) == ZYDIS_REGCLASS_GPR64;
}

Xbyak::Reg64 register_of(const ZydisDecodedOperand& operand) {
  return Xbyak::Reg64(general_register(operand.reg.value));
}

class BlockWriter {
 public:
  explicit BlockWriter(CodeBuffer& code) : code_(code), state_(code.state()), access_(code) {}

  void write(std::span<const Instruction> block) {
    for (size_t i = 0; i < block.size(); ++i) {
      access_.begin(block.subspan(i));
      const Instruction& next = block[i];
      if (next.info.mnemonic == ZYDIS_MNEMONIC_SYSCALL) {
        exit_at(next.next(), {ExitKind::system_call});
      } else if (next.escapes() || !(next.branches() ? branch(next) : step(next))) {
        exit_at(next.address, {ExitKind::refused});
      }
    }
    if (!block.back().branches()) go_to(block.back().next());
    access_.finish();
    if (watched_) {
      code_.L(*watched_);
      if (watched_target_) code_.store(state_.value, *watched_target_);
      code_.exit({ExitKind::call});
    }
    for (Link& link : links_) {
      code_.L(link.start);
      code_.mov(qword[code_.at(&state_.resume)], reinterpret_cast<size_t>(link.end_of_jump));
      code_.store(state_.value, link.other_way);
      exit_at(link.target, {ExitKind::branch});
    }
  }

 private:
  struct Link {
    Xbyak::Label start;
    const uint8_t* end_of_jump = nullptr;
    uint64_t target = 0;
    uint64_t other_way = 0;
  };

  // This and the others that return a bool return false for an instruction that a scout does not
  // run.
  bool step(const Instruction& instruction) {
    const ZydisDecodedOperand& first = instruction.operands[0];
    switch (instruction.info.meta.category) {
      case ZYDIS_CATEGORY_NOP:
      case ZYDIS_CATEGORY_WIDENOP:
      case ZYDIS_CATEGORY_CET:
      case ZYDIS_CATEGORY_XSAVE:
      case ZYDIS_CATEGORY_XSAVEOPT:
      case ZYDIS_CATEGORY_AVX2GATHER:
      case ZYDIS_CATEGORY_GATHER:
      case ZYDIS_CATEGORY_SCATTER:
        return true;
      case ZYDIS_CATEGORY_STRINGOP:
        return string_operation(instruction);
      case ZYDIS_CATEGORY_PUSH:
        return instruction.info.mnemonic == ZYDIS_MNEMONIC_PUSH && push(first);
      case ZYDIS_CATEGORY_POP:
        if (is_whole_register(first)) pop(register_of(first));
        return is_whole_register(first);
      default:
        break;
    }
    const ZydisDecodedOperand* memory = instruction.memory_operand();
    if (instruction.info.mnemonic == ZYDIS_MNEMONIC_LEAVE) {
      code_.mov(rsp, rbp);
      pop(rbp);
    } else if (memory != nullptr && memory->mem.type != ZYDIS_MEMOP_TYPE_AGEN) {
      return redirect(instruction, *memory);
    } else if (memory != nullptr && memory->mem.base == ZYDIS_REGISTER_RIP) {
      access_.compute_address(register_of(first), *memory);
    } else {
      code_.db(instruction.bytes.data(), instruction.info.length);
    }
    return true;
  }

  // Encodes the instruction again, with a plain pointer as its memory operand.
  bool redirect(const Instruction& instruction, const ZydisDecodedOperand& memory) {
    ZydisEncoderRequest request;
    if (memory.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN ||
        ZYAN_FAILED(ZydisEncoderDecodedInstructionToEncoderRequest(
            &instruction.info, instruction.operands.data(), instruction.info.operand_count_visible,
            &request))) {
      return false;
    }
    auto& operand = request.operands[&memory - instruction.operands.data()].mem;
    request.prefixes &= ~(ZYDIS_ATTRIB_HAS_SEGMENT | ZYDIS_ATTRIB_HAS_LOCK);
    if (memory.mem.base == ZYDIS_REGISTER_RSP && memory.mem.type == ZYDIS_MEMOP_TYPE_MEM) {
      const int index = general_register(operand.index);
      operand.base = ZYDIS_REGISTER_ESP;
      if (index >= 0) operand.index = static_cast<ZydisRegister>(ZYDIS_REGISTER_EAX + index);
      request.prefixes |= ZYDIS_ATTRIB_HAS_SEGMENT_GS;
    } else {
      const int pointer = access_.reach(memory).getIdx();
      operand = {.base = static_cast<ZydisRegister>(ZYDIS_REGISTER_RAX + pointer),
                 .size = operand.size};
    }
    request.address_size_hint = ZYDIS_ADDRESS_SIZE_HINT_NONE;
    std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
    ZyanUSize length = bytes.size();
    if (ZYAN_FAILED(ZydisEncoderEncodeInstruction(&request, bytes.data(), &length))) return false;
    code_.db(bytes.data(), length);
    return true;
  }

  bool string_operation(const Instruction& instruction) {
    const ZydisDecodedOperand& destination = instruction.operands[0];
    if (destination.type != ZYDIS_OPERAND_TYPE_MEMORY ||
        (destination.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) {
      return false;
    }
    const bool copies = instruction.operands[1].type == ZYDIS_OPERAND_TYPE_MEMORY;
    const bool repeats = (instruction.info.attributes & ZYDIS_ATTRIB_HAS_REP) != 0;
    exit_at(instruction.next(),
            {copies ? ExitKind::copy : ExitKind::fill, static_cast<uint8_t>(repeats),
             static_cast<uint16_t>(destination.size / 8)});
    return true;
  }

  // Puts a register or a word of memory into `field`.
  bool fetch(const ZydisDecodedOperand& operand, uint64_t& field) {
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      const Xbyak::Reg64 pointer = access_.reach(operand);
      code_.mov(pointer, qword[pointer]);
      code_.mov(qword[code_.at(&field)], pointer);
      return true;
    }
    if (is_whole_register(operand)) code_.mov(qword[code_.at(&field)], register_of(operand));
    return is_whole_register(operand);
  }

  // Emits the prefix of the instruction that takes this operand.
  Xbyak::RegExp on_stack(int offset) {
    code_.db(kGsPrefix);
    return Xbyak::util::esp + offset;
  }

  void push_register(const Xbyak::Reg64& value) {
    code_.mov(qword[on_stack(-kWord)], value);
    code_.lea(rsp, ptr[rsp - kWord]);
  }

  void push_number(uint64_t number) {
    const Xbyak::Reg64 value = access_.spare();
    code_.mov(value, number);
    push_register(value);
  }

  bool push(const ZydisDecodedOperand& operand) {
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      push_number(operand.imm.value.u);
    } else if (is_whole_register(operand)) {
      push_register(register_of(operand));
    } else {
      if (!fetch(operand, state_.value)) return false;
      const Xbyak::Reg64 value = access_.spare();
      code_.mov(value, qword[code_.at(&state_.value)]);
      push_register(value);
    }
    return true;
  }

  void pop(const Xbyak::Reg64& into) {
    code_.lea(rsp, ptr[rsp + kWord]);
    code_.mov(into, qword[on_stack(-kWord)]);
  }

  // The target is in `value` unless it is given.
  void watch_call(std::optional<uint64_t> target) {
    access_.give_back();
    code_.cmp(rsp, qword[code_.at(&state_.watch)]);
    code_.jae(watched_.emplace(), CodeBuffer::T_NEAR);
    watched_target_ = target;
  }

  bool branch(const Instruction& instruction) {
    const ZydisInstructionCategory category = instruction.info.meta.category;
    const ZydisDecodedOperand& target = instruction.operands[0];
    if (instruction.info.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR) return false;
    if (category == ZYDIS_CATEGORY_COND_BR) return branch_if(instruction);
    if (category == ZYDIS_CATEGORY_RET) {
      const Xbyak::Reg64 address = access_.spare();
      pop(address);
      code_.mov(qword[code_.at(&state_.value)], address);
      go_to_value();
      return true;
    }
    if (category != ZYDIS_CATEGORY_CALL && category != ZYDIS_CATEGORY_UNCOND_BR) return false;
    const bool direct = target.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
    if (!direct && !fetch(target, state_.value)) return false;
    if (category == ZYDIS_CATEGORY_CALL) {
      push_number(instruction.next());
      watch_call(direct ? std::optional(instruction.absolute(target)) : std::nullopt);
    }
    if (!direct) {
      go_to_value();
      return true;
    }
    const uint64_t destination = instruction.absolute(target);
    destination > instruction.address ? go_to(destination) : go_back_to(destination);
    return true;
  }

  bool branch_if(const Instruction& instruction) {
    const uint8_t family = instruction.info.opcode & 0xf0U;
    if (family != 0x70 && family != 0x80) return false;
    const uint64_t destination = instruction.absolute(instruction.operands[0]);
    const unsigned condition = instruction.info.opcode & 0x0fU;
    access_.give_back();
    if (destination > instruction.address) {
      go_to_if(condition, destination, instruction.next());
      go_to(instruction.next(), destination);
    } else {
      go_to_if(condition ^ 1U, instruction.next(), destination);
      go_back_to(destination, instruction.next());
    }
    return true;
  }

  // Burns fuel on the way, leaving the flags alone. With none left it exits as if it were not
  // linked.
  void go_back_to(uint64_t target, uint64_t other_way = 0) {
    access_.give_back();
    const Xbyak::Address saved = qword[code_.at(&state_.borrowed[kRcx])];
    const Xbyak::Address fuel = qword[code_.at(&state_.fuel)];
    Xbyak::Label empty;
    code_.mov(saved, rcx);
    code_.mov(rcx, fuel);
    code_.lea(rcx, ptr[rcx - 1]);
    code_.mov(fuel, rcx);
    code_.jrcxz(empty);
    code_.mov(rcx, saved);
    go_to(target, other_way);
    code_.L(empty);
    code_.mov(rcx, saved);
    code_.jmp(links_.back().start, CodeBuffer::T_NEAR);
  }

  void go_to(uint64_t target, uint64_t other_way = 0) {
    access_.give_back();
    Link& link = links_.emplace_back();
    code_.jmp(link.start, CodeBuffer::T_NEAR);
    link.end_of_jump = code_.getCurr();
    link.target = target;
    link.other_way = other_way;
  }

  void go_to_if(unsigned condition, uint64_t target, uint64_t other_way) {
    Link& link = links_.emplace_back();
    code_.jo(link.start, CodeBuffer::T_NEAR);
    // The condition is the low half of the opcode, before the displacement, and is 0 for jo.
    code_.rewrite(code_.getSize() - sizeof(uint32_t) - 1, 0x80U | condition, 1);
    link.end_of_jump = code_.getCurr();
    link.target = target;
    link.other_way = other_way;
  }

  void go_to_value() {
    access_.give_back();
    code_.jump_indirect();
  }

  void exit_at(uint64_t rip, Exit exit) {
    access_.give_back();
    code_.store(state_.registers.rip, rip);
    code_.exit(exit);
  }

  CodeBuffer& code_;
  MachineState& state_;
  AccessWriter access_;
  std::deque<Link> links_;
  std::optional<Xbyak::Label> watched_;
  std::optional<uint64_t> watched_target_;
};

}  // namespace

void translate(std::span<const Instruction> block, CodeBuffer& code) {
  BlockWriter(code).write(block);
}

}  // namespace pagelend::ahead
