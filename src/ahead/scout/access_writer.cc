#include "ahead/scout/access_writer.h"

#include <algorithm>
#include <bit>

namespace pagelend::ahead {
namespace {

using Xbyak::util::al, Xbyak::util::rax, Xbyak::util::ptr, Xbyak::util::qword;

constexpr RegisterSet kHighRegisters = 0xff00;

RegisterSet set_of(int number) { return 1U << static_cast<unsigned>(number); }

RegisterSet unavailable(const Instruction& instruction) {
  return instruction.addresses | instruction.reads | instruction.kills |
         (instruction.high_byte ? kHighRegisters : 0);
}

}  // namespace

void AccessWriter::begin(std::span<const Instruction> rest) {
  rest_ = rest;
  taken_ = 0;
  borrowed_ &= rest.front().live_in_access() | rest.front().addresses;
  give_back(unavailable(rest.front()));
}

void AccessWriter::give_back(RegisterSet registers) {
  for (int number = 0; number < kRegisterCount; ++number) {
    if ((borrowed_ & registers & set_of(number)) == 0) continue;
    code_.mov(Xbyak::Reg64(number), qword[code_.at(&code_.state().borrowed[number])]);
  }
  borrowed_ &= ~registers;
}

// It borrows the register whose next use is furthest away. rax may be needed for the flags.
Xbyak::Reg64 AccessWriter::take(RegisterSet barred) {
  const Instruction& instruction = rest_.front();
  const RegisterSet live = instruction.live_in_access();
  barred |= taken_ | set_of(kRsp) | (instruction.high_byte ? kHighRegisters : 0) |
            ((live & kAllFlags) != 0 ? set_of(kRax) : 0);
  const RegisterSet free = (~live | borrowed_) & ~barred & kAllRegisters;
  int best = std::countr_zero(free);
  if (free == 0) {
    const auto next_use = [&](int number) {
      return std::ranges::find_if(rest_, [&](const Instruction& later) {
        return ((barred | unavailable(later)) & set_of(number)) != 0;
      });
    };
    best = kRcx;
    for (int number = kRdx; number < kRegisterCount; ++number) {
      if (next_use(number) > next_use(best)) best = number;
    }
    borrowed_ |= set_of(best);
    code_.mov(qword[code_.at(&code_.state().borrowed[best])], Xbyak::Reg64(best));
  }
  taken_ |= set_of(best);
  return Xbyak::Reg64(best);
}

Xbyak::Reg64 AccessWriter::spare() { return take(unavailable(rest_.front())); }

void AccessWriter::compute_address(const Xbyak::Reg64& into, const ZydisDecodedOperand& operand) {
  const int base = general_register(operand.mem.base);
  const int index = general_register(operand.mem.index);
  if (base < 0 && index < 0) {
    code_.mov(into, rest_.front().absolute(operand));
    return;
  }
  Xbyak::RegExp address(static_cast<size_t>(operand.mem.disp.value));
  if (base >= 0) address = address + Xbyak::Reg64(base);
  if (index >= 0) address = address + Xbyak::Reg64(index) * operand.mem.scale;
  code_.lea(into, ptr[address]);
  if (rest_.front().info.address_width == 32) code_.mov(into.cvt32(), into.cvt32());
}

Xbyak::Reg64 AccessWriter::reach(const ZydisDecodedOperand& operand) {
  MachineState& state = code_.state();
  const Xbyak::Reg64 pointer = take(0);
  const Xbyak::Reg64 scratch = take(0);
  const auto add = [&](const uint64_t& field) {
    code_.mov(scratch, qword[code_.at(&field)]);
    code_.lea(pointer, ptr[pointer + scratch]);
  };
  compute_address(pointer, operand);
  if (operand.mem.segment == ZYDIS_REGISTER_FS) add(state.registers.thread_pointer);
  if (operand.mem.base == ZYDIS_REGISTER_RSP) add(state.stack_bias);
  look_up(pointer, scratch, (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0,
          std::clamp<uint16_t>(operand.size / 8, 1, kLineBytes));
  taken_ &= ~set_of(scratch.getIdx());
  return pointer;
}

void AccessWriter::look_up(const Xbyak::Reg64& pointer, const Xbyak::Reg64& slot, bool writes,
                           uint16_t size) {
  using enum ExitKind;
  constexpr int kSlotBits = std::countr_zero(sizeof(LineSlot));
  MachineState& state = code_.state();
  const Instruction& instruction = rest_.front();
  const bool keep_flags = (instruction.live_in_access() & kAllFlags) != 0;
  const bool keep_rax = keep_flags && (instruction.live_in_access() & set_of(kRax)) != 0;
  if (keep_rax) code_.mov(qword[code_.at(&state.borrowed[kRax])], rax);
  if (keep_flags) {
    code_.lahf();
    code_.seto(al);
  }
  Miss& miss = misses_.emplace_back();
  if (is_blind_ && instruction.patch != nullptr) log_probe(pointer, slot, miss.resume);
  code_.mov(slot.cvt32(), pointer.cvt32());
  code_.shr(slot.cvt32(), kLineBits - kSlotBits);
  code_.and_(slot.cvt32(), sizeof(LineTable) - sizeof(LineSlot));
  const LineSlot& first = state.lines[0];
  miss.tag = slot + code_.offset_of(writes ? &first.written_address : &first.address);
  code_.sub(pointer, qword[code_.in_span(miss.tag)]);
  code_.cmp(pointer, kLineBytes - size);
  code_.ja(miss.start);
  code_.add(pointer, qword[code_.in_span(slot + code_.offset_of(&first.place))]);
  code_.L(miss.resume);
  miss.exit = {writes ? write : read, static_cast<uint8_t>(pointer.getIdx()), size};
  miss.rip = instruction.address;
  if (keep_flags) {
    code_.add(al, 0x7f);  // Overflows if seto found an overflow.
    code_.sahf();
  }
  if (keep_rax) code_.mov(rax, qword[code_.at(&state.borrowed[kRax])]);
}

// Goes on to the usual look-up if the address lies outside the load's memory.
void AccessWriter::log_probe(const Xbyak::Reg64& pointer, const Xbyak::Reg64& scratch,
                             const Xbyak::Label& done) {
  MachineState& state = code_.state();
  const PatchedLoad& load = *rest_.front().patch;
  Xbyak::Label outside;
  code_.mov(scratch, load.start);
  code_.cmp(pointer, scratch);
  code_.jb(outside);
  code_.mov(scratch, load.end);
  code_.cmp(pointer, scratch);
  code_.jae(outside);
  code_.mov(scratch, qword[code_.at(&state.probes.count)]);
  code_.inc(qword[code_.at(&state.probes.count)]);
  code_.and_(scratch, state.probes.addresses.size() - 1);
  const size_t log = code_.offset_of(state.probes.addresses.data());
  code_.mov(qword[code_.in_span(scratch.cvt32() * sizeof(uint64_t) + log)], pointer);
  code_.mov(pointer, state.span + code_.offset_of(state.zeros.data()));
  code_.jmp(done);
  code_.L(outside);
}

void AccessWriter::finish() {
  for (Miss& miss : misses_) {
    code_.L(miss.start);
    code_.add(Xbyak::Reg64(miss.exit.operand), qword[code_.in_span(miss.tag)]);
    code_.store(code_.state().registers.rip, miss.rip);
    code_.exit_and_resume(miss.exit);
    code_.jmp(miss.resume);
  }
}

}  // namespace pagelend::ahead
