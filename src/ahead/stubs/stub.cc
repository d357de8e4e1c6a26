// The code that runs in a patched load's place. It leaves every register and flag as the load
// would have, and does not touch the program's stack. It must not be entered twice by one thread,
// and cannot be unwound, so a process that handles signals gets none.

#include <xbyak/xbyak.h>

#include "ahead/stubs/load.h"

namespace pagelend::lines {
namespace {

constexpr int kGeneralRegisters = 16;
constexpr int kMaxStackProbes = 16;

class StubWriter : public Xbyak::CodeGenerator {
 public:
  StubWriter(std::span<uint8_t> room, uint64_t target, const ZydisDecodedOperand& operand,
             Load::Agent agent)
      : CodeGenerator(room.size(), room.data()),
        target_(target),
        operand_(operand),
        agent_(agent) {}

  uint64_t here() const { return target_ + getSize(); }

  /// Goes to `absent` if the map says so, and else falls through. Until `end_check`, the flags are
  /// in rax, and rcx, rdx and rsi are free.
  void check_map(Xbyak::Label& absent) {
    constexpr int kWords = offsetof(AbsenceMap, words);
    for (size_t place = 0; const Xbyak::Reg64& name : {rax, rcx, rdx, rsi}) keep(name, place++);
    lea(rcx, ptr[address()]);
    lahf();
    seto(al);
    mov(rsi, agent_.window + offsetof(Window, map));
    mov(rdx, rcx);
    shr(rdx, AbsenceMap::kLeafBits);
    and_(edx, (1U << (AbsenceMap::kAddressBits - AbsenceMap::kLeafBits)) - 1);
    movzx(edx, word[rsi + rdx * 2]);
    shr(ecx, AbsenceMap::kPageBits);
    and_(ecx, AbsenceMap::kPagesOfLeaf - 1);
    shl(edx, AbsenceMap::kLeafBits - AbsenceMap::kPageBits);
    or_(edx, ecx);
    shr(edx, 5);
    mov(edx, dword[rsi + rdx * 4 + kWords]);
    bt(edx, ecx);
    jc(absent, T_NEAR);
  }

  void end_check() {
    add(al, 0x7f);
    sahf();
    for (size_t place = 0; const Xbyak::Reg64& name : {rax, rcx, rdx, rsi}) restore(name, place++);
  }

  /// Switches to one of the agent's stacks, or else goes to `none`. The thread's address chooses
  /// the first that it tries.
  void take_stack(Xbyak::Label& none) {
    Xbyak::Label next;
    Xbyak::Label taken;
    putSeg(fs);
    mov(rdx, ptr[Xbyak::RegExp(0)]);
    mov(rcx, 0x9e3779b97f4a7c15ULL);
    imul(rdx, rcx);
    shr(rdx, 40);
    mov(rsi, agent_.stacks + Layout::kStackBytes - sizeof(StackTop));
    mov(ecx, kMaxStackProbes);
    L(next);
    and_(edx, (Layout::kStackCount - 1) * Layout::kStackBytes);
    lock();
    bts(dword[rsi + rdx + offsetof(StackTop, is_taken)], 0);
    jnc(taken);
    add(edx, Layout::kStackBytes);
    dec(ecx);
    jnz(next);
    jmp(none, T_NEAR);
    L(taken);
    mov(ptr[rsi + rdx + offsetof(StackTop, programs_stack_pointer)], rsp);
    lea(rsp, ptr[rsi + rdx]);
  }

  /// Drops the StubFrame, and gives the stack back once the thread has left it.
  void leave_stack() {
    keep(rax, 0);
    lea(rax, ptr[rsp + sizeof(StubFrame)]);
    mov(rsp, ptr[rax + offsetof(StackTop, programs_stack_pointer)]);
    mov(dword[rax + offsetof(StackTop, is_taken)], 0);
    restore(rax, 0);
  }

  /// Builds a StubFrame and calls the agent. Its answer is in the zero flag.
  void call_agent(uint64_t site) {
    lea(rsp, ptr[rsp - (sizeof(StubFrame) - sizeof(Registers))]);
    push_registers();
    lea(rsi, ptr[address()]);
    mov(rax, ptr[rsp + sizeof(StubFrame) + offsetof(StackTop, programs_stack_pointer)]);
    mov(ptr[rsp + sizeof(uint64_t) * Xbyak::Operand::RSP], rax);
    mov(rax, site);
    mov(ptr[rsp + offsetof(Registers, rip)], rax);
    mov(rdi, rsp);
    mov(edx, operand_.size / 8);
    mov(rbx, rsp);
    and_(rsp, -16);
    cld();
    mov(rax, agent_.reader);
    call(rax);
    mov(rsp, rbx);
    test(al, al);
  }

  /// From the Registers at the top of the stack, which stay there.
  void load_registers() {
    push(qword[rsp + offsetof(Registers, flags)]);
    popf();
    for (int number = 0; number < kGeneralRegisters; ++number) {
      if (number != Xbyak::Operand::RSP)
        mov(Xbyak::Reg64(number), ptr[rsp + sizeof(uint64_t) * number]);
    }
  }

  void jump_to(uint64_t place) {
    db(0xe9);
    dd(static_cast<uint32_t>(place - (here() + sizeof(uint32_t))));
  }

 private:
  Xbyak::Address scratch(size_t place) {
    putSeg(fs);
    return ptr[Xbyak::RegExp(static_cast<size_t>(agent_.scratch) + sizeof(uint64_t) * place)];
  }
  void keep(const Xbyak::Reg64& name, size_t place) { mov(scratch(place), name); }
  void restore(const Xbyak::Reg64& name, size_t place) { mov(name, scratch(place)); }

  void push_registers() {
    pushf();
    push(rax);
    for (int number = kGeneralRegisters - 1; number >= 0; --number) push(Xbyak::Reg64(number));
  }

  Xbyak::RegExp address() const {
    const auto named = [](ZydisRegister name) { return Xbyak::Reg64(name - ZYDIS_REGISTER_RAX); };
    const auto& memory = operand_.mem;
    const Xbyak::RegExp based = named(memory.base) + static_cast<size_t>(memory.disp.value);
    return memory.index == ZYDIS_REGISTER_NONE ? based : based + named(memory.index) * memory.scale;
  }

  uint64_t target_;
  const ZydisDecodedOperand& operand_;
  Load::Agent agent_;
};

}  // namespace

Load::Stub Load::stub(uint64_t target, Agent agent) const {
  const uint64_t next = address_ + info_.length;
  std::vector<uint8_t> bytes(job::kOsPageBytes);
  StubWriter code(bytes, target, operands_[memory_], agent);
  Xbyak::Label absent;
  Xbyak::Label present;
  Xbyak::Label plain;
  Xbyak::Label refused;

  code.check_map(absent);
  code.L(present);
  code.end_check();
  code.L(plain);
  const uint64_t fallback = code.here();
  code.db(code_.data(), info_.length);
  code.jump_to(next);

  code.L(absent);
  code.take_stack(present);
  code.end_check();
  code.call_agent(address_);
  code.jz(refused, StubWriter::T_NEAR);
  code.load_registers();
  const std::vector<uint8_t> moved = from_stack();
  code.db(moved.data(), moved.size());
  code.leave_stack();
  code.jump_to(next);

  code.L(refused);
  code.load_registers();
  code.leave_stack();
  code.jmp(plain, StubWriter::T_NEAR);
  bytes.resize(code.getSize());
  return {std::move(bytes), fallback};
}

}  // namespace pagelend::lines
