#include "ahead/scout/access_writer.h"

#include <algorithm>
#include <bit>

namespace pagelend::ahead {
namespace {

using Xbyak::util::al, Xbyak::util::rax, Xbyak::util::ptr, Xbyak::util::qword;

constexpr RegisterSet kHighRegisters = 0xff00;

bool contains(RegisterSet registers, int number) {
  return number >= 0 && (registers >> static_cast<unsigned>(number) & 1U) != 0;
}

RegisterSet unavailable(const Instruction& instruction) {
  return instruction.uses | (instruction.high_byte ? kHighRegisters : 0);
}

}  // namespace

void AccessWriter::begin(std::span<const Instruction> rest) {
  rest_ = rest;
  give_back(unavailable(rest.front()));
}

void AccessWriter::give_back(RegisterSet registers) {
  for (int* role : {&pointer_, &spare_}) {
    if (!contains(registers, *role)) continue;
    code_.mov(Xbyak::Reg64(*role), qword[code_.at(&code_.state().borrowed[*role])]);
    *role = -1;
  }
}

// Takes the register whose next use is furthest away. rax is kept for the flags.
Xbyak::Reg64 AccessWriter::borrow(int& role) {
  if (role >= 0) return Xbyak::Reg64(role);
  const auto next_use = [this](int number) {
    if (number == kRsp || number == pointer_ || number == spare_) return rest_.begin();
    return std::ranges::find_if(
        rest_, [&](const Instruction& later) { return contains(unavailable(later), number); });
  };
  int best = kRcx;
  for (int number = kRdx; number < kRegisterCount; ++number) {
    if (next_use(number) > next_use(best)) best = number;
  }
  role = best;
  code_.mov(qword[code_.at(&code_.state().borrowed[role])], Xbyak::Reg64(role));
  return Xbyak::Reg64(role);
}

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
  const Xbyak::Reg64 pointer = borrow(pointer_);
  compute_address(pointer, operand);
  if (operand.mem.segment == ZYDIS_REGISTER_FS) {
    const Xbyak::Reg64 base = spare();
    code_.mov(base, qword[code_.at(&code_.state().registers.thread_pointer)]);
    code_.lea(pointer, ptr[pointer + base]);
  }
  const bool writes = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  look_up(writes ? ExitKind::write : ExitKind::read,
          std::clamp<uint16_t>(operand.size / 8, 1, kLineBytes));
  return pointer;
}

void AccessWriter::look_up(ExitKind use, uint16_t size) {
  constexpr int kSlotBits = std::countr_zero(sizeof(LineSlot));
  MachineState& state = code_.state();
  const Xbyak::Reg64 pointer(pointer_);
  const Xbyak::Reg64 slot = spare();
  const bool keep_flags = rest_.front().flags_live;
  if (keep_flags) {
    code_.mov(qword[code_.at(&state.borrowed[kRax])], rax);
    code_.lahf();
    code_.seto(al);
  }
  Xbyak::Label done;
  if (const PatchedLoad* load = rest_.front().blind; load != nullptr) {
    log_probe(*load, done);
  }
  Miss& miss = misses_.emplace_back();
  code_.mov(slot.cvt32(), pointer.cvt32());
  code_.shr(slot.cvt32(), kLineBits - kSlotBits);
  code_.and_(slot.cvt32(), sizeof(LineTable) - sizeof(LineSlot));
  const LineSlot& first = state.lines[0];
  miss.tag = slot + code_.at(use == ExitKind::write ? &first.written_address : &first.address);
  code_.sub(pointer, qword[miss.tag]);
  code_.cmp(pointer, kLineBytes - size);
  code_.ja(miss.start, CodeBuffer::T_NEAR);
  code_.add(pointer, qword[slot + code_.at(&first.copy)]);
  code_.L(done);
  miss.resume = code_.getCurr();
  miss.exit = {use, static_cast<uint8_t>(pointer_), size};
  miss.rip = rest_.front().address;
  if (keep_flags) {
    code_.add(al, 0x7f);  // Overflows if seto found an overflow.
    code_.sahf();
    code_.mov(rax, qword[code_.at(&state.borrowed[kRax])]);
  }
}

// Goes on to the usual look-up if the address lies outside the load's memory.
void AccessWriter::log_probe(const PatchedLoad& load, const Xbyak::Label& done) {
  MachineState& state = code_.state();
  const Xbyak::Reg64 pointer(pointer_);
  const Xbyak::Reg64 scratch(spare_);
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
  code_.mov(qword[scratch * sizeof(uint64_t) + code_.at(state.probes.addresses.data())], pointer);
  code_.mov(pointer,
            reinterpret_cast<size_t>(load.is_store ? state.sink.data() : state.zeros.data()));
  if (load.is_store) code_.mov(qword[pointer], 0);
  code_.jmp(done, CodeBuffer::T_NEAR);
  code_.L(outside);
}

void AccessWriter::finish() {
  MachineState& state = code_.state();
  for (Miss& miss : misses_) {
    code_.L(miss.start);
    code_.add(Xbyak::Reg64(miss.exit.operand), qword[miss.tag]);
    code_.mov(qword[code_.at(&state.resume)], reinterpret_cast<size_t>(miss.resume));
    code_.store(state.registers.rip, miss.rip);
    code_.exit(miss.exit);
  }
}

}  // namespace pagelend::ahead
