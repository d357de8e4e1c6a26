#include "ahead/scout/translator.h"

#include <optional>

namespace pagelend::ahead {
namespace {

using namespace Xbyak::util;  // NOLINT(*-using-namespace): the registers' names.

constexpr RegisterSet kStackPointer = 1U << kRsp;
/// An access or a step from the stack pointer that is shorter cannot leave the stacks'
/// surroundings.
constexpr int64_t kNearStack = 1 << 20;
constexpr unsigned kIfGreater = 0xf;

bool is_whole_register(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value != ZYDIS_REGISTER_RSP &&
         ZydisRegisterGetClass(operand.reg.value) == ZYDIS_REGCLASS_GPR64;
}

Xbyak::Reg64 register_of(const ZydisDecodedOperand& operand) {
  return Xbyak::Reg64(general_register(operand.reg.value));
}

bool writes(const ZydisDecodedOperand& operand) {
  return (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
}

/// Whether a run does without it.
bool is_skipped(const Instruction& instruction) {
  switch (instruction.info.meta.category) {
    case ZYDIS_CATEGORY_XSAVE:
    case ZYDIS_CATEGORY_XSAVEOPT:
    case ZYDIS_CATEGORY_AVX2GATHER:
    case ZYDIS_CATEGORY_GATHER:
    case ZYDIS_CATEGORY_SCATTER:
    case ZYDIS_CATEGORY_PREFETCH:
      return true;
    default:
      return instruction.does_nothing() || instruction.info.mnemonic == ZYDIS_MNEMONIC_RDTSC ||
             instruction.info.mnemonic == ZYDIS_MNEMONIC_RDTSCP ||
             instruction.info.mnemonic == ZYDIS_MNEMONIC_CLD;
  }
}

/// Whether it does to an offset in the span what it would to the program's stack pointer.
bool steps_stack(const Instruction& instruction) {
  const ZydisDecodedOperand& amount = instruction.operands[1];
  if (instruction.operands[0].size != 64 || amount.type != ZYDIS_OPERAND_TYPE_IMMEDIATE)
    return false;
  const ZydisMnemonic name = instruction.info.mnemonic;
  const int64_t value = amount.imm.value.s;
  if (name == ZYDIS_MNEMONIC_AND) return value < 0 && value >= -int64_t{kSmallPageBytes};
  return (name == ZYDIS_MNEMONIC_ADD || name == ZYDIS_MNEMONIC_SUB) && std::abs(value) < kNearStack;
}

void emit_return(CodeBuffer& code) {
  code.mov(qword[code.at(&code.state().registers.general[kRax])], rax);
  code.pop_register(rax);
  code.jump_indirect();
}

class BlockWriter {
 public:
  BlockWriter(CodeBuffer& code, bool is_blind)
      : code_(code), state_(code.state()), access_(code, is_blind) {}

  void write(std::span<const Instruction> block) {
    for (size_t i = 0; i < block.size(); ++i) {
      access_.begin(block.subspan(i));
      const Instruction& next = block[i];
      if (next.info.mnemonic == ZYDIS_MNEMONIC_SYSCALL) {
        exit_at(next.next(), {ExitKind::system_call});
      } else if (!(next.branches() ? branch(next) : step(next))) {
        exit_at(next.address, {ExitKind::refused});
      }
    }
    const Instruction& last = block.back();
    if (!last.branches() || last.has_condition()) go_to(last.next(), last.target().value_or(0));
    access_.finish();
    if (watched_) {
      code_.L(*watched_);
      if (watched_target_) {
        code_.store(state_.registers.rip, *watched_target_);
      } else {
        code_.mov(qword[code_.at(&state_.registers.rip)], rax);
        code_.landing();
      }
      code_.exit({ExitKind::call});
    }
    for (Link& link : links_) {
      code_.L(link.start);
      code_.exit_at(link);
    }
  }

 private:
  struct Link : CodeBuffer::Branch {
    Xbyak::Label start;
  };

  // This and the others that return a bool return false for an instruction that a scout does not
  // run.
  bool step(const Instruction& instruction) {
    const ZydisDecodedOperand& first = instruction.operands[0];
    const ZydisDecodedOperand* memory = instruction.memory_operand();
    const ZydisInstructionCategory category = instruction.info.meta.category;
    if (instruction.info.mnemonic == ZYDIS_MNEMONIC_PREFETCHT0) {
      code_.db(instruction.bytes.data(), instruction.info.length);
    }
    if (is_skipped(instruction)) return true;
    if (category == ZYDIS_CATEGORY_STRINGOP) return string_operation(instruction);
    if (category == ZYDIS_CATEGORY_PUSH) {
      return instruction.info.mnemonic == ZYDIS_MNEMONIC_PUSH && push(first);
    }
    if (category == ZYDIS_CATEGORY_POP) {
      if (is_whole_register(first)) code_.pop_register(register_of(first));
      return is_whole_register(first);
    }
    if (instruction.info.mnemonic == ZYDIS_MNEMONIC_LEAVE) {
      code_.mov(rsp, rbp);
      adopt_stack_pointer(access_.spare());
      code_.pop_register(rbp);
      return true;
    }
    if (memory != nullptr && memory->mem.type != ZYDIS_MEMOP_TYPE_AGEN) {
      if (instruction.info.mnemonic == ZYDIS_MNEMONIC_XCHG) return exchange(instruction, *memory);
      return redirect(instruction, *memory);
    }
    if (memory != nullptr && memory->mem.base == ZYDIS_REGISTER_RIP) {
      access_.compute_address(register_of(first), *memory);
    } else {
      const RegisterSet named = instruction.reads | instruction.kills | instruction.addresses;
      emit(instruction, std::span(instruction.bytes).first(instruction.info.length),
           (named & kStackPointer) != 0 && !steps_stack(instruction));
    }
    return true;
  }

  void add_to_stack_pointer(const Xbyak::Reg64& scratch, const uint64_t& field) {
    code_.mov(scratch, qword[code_.at(&field)]);
    code_.lea(rsp, ptr[rsp + scratch]);
  }

  // The program has given it a value, which traps unless it is near. It changes the flags.
  void adopt_stack_pointer(const Xbyak::Reg64& scratch) {
    Xbyak::Label is_near;
    code_.sub(rsp, qword[code_.at(&state_.stack_bias)]);
    code_.lea(scratch, ptr[rsp - Span::kStacks]);
    code_.cmp(scratch, Span::kEndOfStacks - Span::kStacks);
    code_.jb(is_near, CodeBuffer::T_SHORT);
    code_.ud2();
    code_.L(is_near);
  }

  // The stack pointer has the program's value for an instruction that `sees_stack`.
  void emit(const Instruction& instruction, std::span<const uint8_t> bytes, bool sees_stack) {
    if (!sees_stack) return code_.db(bytes.data(), bytes.size());
    const Xbyak::Reg64 scratch = access_.spare();
    add_to_stack_pointer(scratch, state_.stack_bias);
    code_.db(bytes.data(), bytes.size());
    const bool sets_it = std::ranges::any_of(instruction.operands, [](const auto& each) {
      return each.type == ZYDIS_OPERAND_TYPE_REGISTER && writes(each) &&
             general_register(each.reg.value) == kRsp;
    });
    sets_it ? adopt_stack_pointer(scratch) : add_to_stack_pointer(scratch, state_.negated_bias);
  }

  // Encodes the instruction again, with a plain pointer as its memory operand. The stack needs no
  // look-up, unless a store could stray from there.
  bool redirect(const Instruction& instruction, const ZydisDecodedOperand& memory) {
    ZydisEncoderRequest request;
    // A bit's number in a register can reach far past the operand.
    const bool takes_a_far_bit = instruction.info.meta.category == ZYDIS_CATEGORY_BITBYTE &&
                                 instruction.operands[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
    if (takes_a_far_bit || memory.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN ||
        ZYAN_FAILED(ZydisEncoderDecodedInstructionToEncoderRequest(
            &instruction.info, instruction.operands.data(), instruction.info.operand_count_visible,
            &request))) {
      return false;
    }
    auto& operand = request.operands[&memory - instruction.operands.data()].mem;
    request.prefixes &= ~(ZYDIS_ATTRIB_HAS_SEGMENT | ZYDIS_ATTRIB_HAS_LOCK);
    const int index = general_register(operand.index);
    if (memory.mem.base == ZYDIS_REGISTER_RSP && std::abs(operand.displacement) < kNearStack &&
        (index < 0 || !writes(memory))) {
      operand.base = ZYDIS_REGISTER_ESP;
      if (index >= 0) operand.index = static_cast<ZydisRegister>(ZYDIS_REGISTER_EAX + index);
      request.prefixes |= ZYDIS_ATTRIB_HAS_SEGMENT_GS;
    } else {
      const int first = writes(memory) ? ZYDIS_REGISTER_EAX : ZYDIS_REGISTER_RAX;
      operand = {.base = static_cast<ZydisRegister>(first + access_.reach(memory).getIdx()),
                 .size = operand.size};
      if (writes(memory)) request.prefixes |= ZYDIS_ATTRIB_HAS_SEGMENT_GS;
    }
    request.address_size_hint = ZYDIS_ADDRESS_SIZE_HINT_NONE;
    std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
    ZyanUSize length = bytes.size();
    if (ZYAN_FAILED(ZydisEncoderEncodeInstruction(&request, bytes.data(), &length))) return false;
    emit(instruction, std::span(bytes).first(length),
         ((instruction.reads | instruction.kills) & kStackPointer) != 0);
    return true;
  }

  // The processor's own is atomic, which the verifier refuses.
  bool exchange(const Instruction& instruction, const ZydisDecodedOperand& memory) {
    if (instruction.high_byte || (instruction.reads & kStackPointer) != 0) return false;
    const ZydisDecodedOperand& other = instruction.operands[memory.id == 0 ? 1 : 0];
    const Xbyak::Reg own = register_of(other).changeBit(memory.size);
    const Xbyak::Reg64 pointer = access_.reach(memory);
    const Xbyak::Reg before = access_.spare().changeBit(memory.size);
    code_.mov(before, ptr[pointer]);
    code_.mov(ptr[code_.in_span(pointer.cvt32())], own);
    code_.mov(own, before);
    return true;
  }

  bool string_operation(const Instruction& instruction) {
    const ZydisDecodedOperand& destination = instruction.operands[0];
    if (destination.type != ZYDIS_OPERAND_TYPE_MEMORY || !writes(destination)) return false;
    const bool copies = instruction.operands[1].type == ZYDIS_OPERAND_TYPE_MEMORY;
    const bool repeats = (instruction.info.attributes & ZYDIS_ATTRIB_HAS_REP) != 0;
    access_.give_back();
    code_.store(state_.registers.rip, instruction.address);
    code_.exit_and_resume({copies ? ExitKind::copy : ExitKind::fill, static_cast<uint8_t>(repeats),
                           static_cast<uint16_t>(destination.size / 8)});
    return true;
  }

  /// Gives a register that has the operand's value.
  std::optional<Xbyak::Reg64> fetch(const ZydisDecodedOperand& operand) {
    if (is_whole_register(operand)) return register_of(operand);
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) return std::nullopt;
    const Xbyak::Reg64 pointer = access_.reach(operand);
    code_.mov(pointer, qword[pointer]);
    return pointer;
  }

  void push_number(uint64_t number) {
    const Xbyak::Reg64 value = access_.spare();
    code_.mov(value, number);
    code_.push_register(value);
  }

  bool push(const ZydisDecodedOperand& operand) {
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      push_number(operand.imm.value.u);
      return true;
    }
    const std::optional<Xbyak::Reg64> value = fetch(operand);
    if (value) code_.push_register(*value);
    return value.has_value();
  }

  bool branch(const Instruction& instruction) {
    const ZydisInstructionCategory category = instruction.info.meta.category;
    const std::optional<uint64_t> target = instruction.target();
    if (instruction.info.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR) return false;
    if (target && instruction.has_condition()) {
      branch_if(instruction, *target);
      return true;
    }
    if (category == ZYDIS_CATEGORY_RET) {
      access_.give_back();
      emit_return(code_);
      return true;
    }
    const bool calls = category == ZYDIS_CATEGORY_CALL;
    if (!calls && category != ZYDIS_CATEGORY_UNCOND_BR) return false;
    const auto computed = target ? std::nullopt : fetch(instruction.operands[0]);
    if (!target && !computed) return false;
    if (calls) push_number(instruction.next());
    if (computed) {
      code_.mov(qword[code_.at(&state_.registers.general[kRax])], rax);
      code_.mov(rax, *computed);
    }
    access_.give_back();
    if (calls) {
      code_.cmp(rsp, qword[code_.at(&state_.watched_offset)]);
      code_.jae(watched_.emplace());
      watched_target_ = target;
    }
    if (!target) {
      code_.jump_indirect();
    } else if (*target > instruction.address) {
      go_to(*target, 0);
    } else {
      go_back_to(instruction, *target, 0);
    }
    return true;
  }

  void branch_if(const Instruction& instruction, uint64_t target) {
    access_.give_back();
    if (target > instruction.address) {
      return go_to(target, instruction.next(), instruction.condition());
    }
    go_to(instruction.next(), target, instruction.condition() ^ 1U);
    go_back_to(instruction, target, instruction.next());
  }

  // Burns fuel on the way. With none left it exits as if it were not linked.
  void go_back_to(const Instruction& instruction, uint64_t target, uint64_t other_way) {
    if ((instruction.live_at_target & kAllFlags) == 0) {
      code_.dec(qword[code_.at(&state_.fuel)]);
      go_to(target, other_way, kIfGreater);
      return code_.jmp(links_.back().start);
    }
    Xbyak::Label empty;
    code_.mov(qword[code_.at(&state_.borrowed[kRcx])], rcx);
    code_.mov(rcx, qword[code_.at(&state_.fuel)]);
    code_.lea(rcx, ptr[rcx - 1]);
    code_.mov(qword[code_.at(&state_.fuel)], rcx);
    code_.jrcxz(empty);
    code_.mov(rcx, qword[code_.at(&state_.borrowed[kRcx])]);
    go_to(target, other_way);
    code_.L(empty);
    code_.mov(rcx, qword[code_.at(&state_.borrowed[kRcx])]);
    code_.jmp(links_.back().start);
  }

  void go_to(uint64_t target, uint64_t other_way, std::optional<unsigned> condition = {}) {
    access_.give_back();
    Link& link = links_.emplace_back();
    condition ? code_.jump_if(*condition, link.start) : code_.jmp(link.start);
    link.end_of_jump = code_.here();
    link.target = target;
    link.other_way = other_way;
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

void translate(std::span<const Instruction> block, bool is_blind, CodeBuffer& code) {
  BlockWriter(code, is_blind).write(block);
}

void translate(StandIn call, CodeBuffer& code) {
  if (call == StandIn::nothing) {
    code.xor_(eax, eax);
  } else {
    code.exit_and_resume({ExitKind::stand_in, static_cast<uint8_t>(call)});
  }
  emit_return(code);
}

}  // namespace pagelend::ahead
