// The code that runs in a patched load's place. It leaves every register, flag and byte of the red
// zone as the load would have.

#include <xbyak/xbyak.h>

#include "lines/load.h"

namespace pagelend::lines {
namespace {

/// A function may keep this much below its stack pointer.
constexpr int kRedZoneBytes = 128;
constexpr int kGeneralRegisters = 16;

class StubWriter : public Xbyak::CodeGenerator {
 public:
  StubWriter(std::span<uint8_t> room, uint64_t target, const ZydisDecodedOperand& operand)
      : CodeGenerator(room.size(), room.data()), target_(target), operand_(operand) {}

  uint64_t here() const { return target_ + getSize(); }

  /// Goes to `absent`, below the red zone, if the map says so, and else falls through.
  void check_map(uint64_t map, Xbyak::Label& absent) {
    constexpr int kWords = offsetof(AbsenceMap, words);
    lea(rsp, ptr[rsp - kRedZoneBytes]);
    for (const Xbyak::Reg64& name : {rax, rcx, rdx, rsi}) push(name);
    lea(rcx, ptr[address()]);
    lahf();
    seto(al);
    mov(rsi, map);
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
    end_check();
    lea(rsp, ptr[rsp + kRedZoneBytes]);
  }

  void end_check() {
    add(al, 0x7f);
    sahf();
    for (const Xbyak::Reg64& name : {rsi, rdx, rcx, rax}) pop(name);
  }

  /// Builds a StubFrame and calls the agent. Its answer is in the zero flag.
  void begin(Access access, uint64_t reader, uint64_t site) {
    lea(rsp, ptr[rsp - (sizeof(StubFrame) - sizeof(Registers))]);
    push_registers();
    lea(rsi, ptr[address()]);
    lea(rax, ptr[rsp + sizeof(StubFrame) + kRedZoneBytes]);
    mov(ptr[rsp + sizeof(uint64_t) * Xbyak::Operand::RSP], rax);
    mov(rax, site);
    mov(ptr[rsp + offsetof(Registers, rip)], rax);
    mov(rdi, rsp);
    call_agent(access, reader);
  }

  /// Has the agent keep what the store has made of the frame's operand, or else goes to `lost`.
  void end_store(uint64_t reader, Xbyak::Label& lost) {
    push_registers();
    lea(rdi, ptr[rsp + sizeof(Registers)]);
    call_agent(Access::end_store, reader);
    jz(lost, T_NEAR);
    load_registers();
    skip(sizeof(Registers));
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

  void drop_frame() { skip(sizeof(StubFrame) + kRedZoneBytes); }

  void skip(size_t bytes) { lea(rsp, ptr[rsp + bytes]); }

  void jump_to(uint64_t place) {
    db(0xe9);
    dd(static_cast<uint32_t>(place - (here() + sizeof(uint32_t))));
  }

 private:
  void push_registers() {
    pushf();
    push(rax);
    for (int number = kGeneralRegisters - 1; number >= 0; --number) push(Xbyak::Reg64(number));
  }

  void call_agent(Access access, uint64_t reader) {
    mov(edx, operand_.size / 8);
    mov(ecx, static_cast<uint32_t>(access));
    mov(rbx, rsp);
    and_(rsp, -16);
    cld();
    mov(rax, reader);
    call(rax);
    mov(rsp, rbx);
    test(al, al);
  }

  Xbyak::RegExp address() const {
    const auto named = [](ZydisRegister name) { return Xbyak::Reg64(name - ZYDIS_REGISTER_RAX); };
    const auto& memory = operand_.mem;
    const Xbyak::RegExp based = named(memory.base) + static_cast<size_t>(memory.disp.value);
    return memory.index == ZYDIS_REGISTER_NONE ? based : based + named(memory.index) * memory.scale;
  }

  uint64_t target_;
  const ZydisDecodedOperand& operand_;
};

}  // namespace

Load::Stub Load::stub(uint64_t target, Agent agent) const {
  const uint64_t next = address_ + info_.length;
  std::vector<uint8_t> bytes(job::kOsPageBytes);
  StubWriter code(bytes, target, operands_[memory_]);
  Xbyak::Label start;
  Xbyak::Label absent;
  Xbyak::Label plain;
  Xbyak::Label refused;
  Xbyak::Label lost;

  code.L(start);
  code.check_map(agent.window + offsetof(Window, map), absent);
  code.L(plain);
  const uint64_t fallback = code.here();
  code.db(code_.data(), info_.length);
  code.jump_to(next);

  code.L(absent);
  code.end_check();
  code.begin(is_store() ? Access::begin_store : Access::load, agent.reader, address_);
  code.jz(refused, StubWriter::T_NEAR);
  code.load_registers();
  const std::vector<uint8_t> moved = from_stack();
  code.db(moved.data(), moved.size());
  if (is_store()) code.end_store(agent.reader, lost);
  code.drop_frame();
  code.jump_to(next);

  code.L(refused);
  code.load_registers();
  code.drop_frame();
  code.jmp(plain, StubWriter::T_NEAR);

  // Another thread has changed the word first, or the line has gone. The store starts again.
  code.L(lost);
  code.skip(sizeof(Registers));
  code.load_registers();
  code.drop_frame();
  code.jmp(start, StubWriter::T_NEAR);
  bytes.resize(code.getSize());
  return {std::move(bytes), fallback};
}

}  // namespace pagelend::lines
