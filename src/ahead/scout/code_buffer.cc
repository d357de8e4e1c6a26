#include "ahead/scout/code_buffer.h"

#include <bit>
#include <new>
#include <utility>

#include "ahead/runtime/runtime.h"
#include "ahead/scout/runtime_writer.h"

namespace pagelend::ahead {
namespace {

constexpr size_t kMaxBlockCodeBytes = size_t{64} << 10U;
constexpr size_t kMaxBlockSlots = 260;
constexpr uint8_t kShortAddressPrefix = 0x67;

}  // namespace

CodeBuffer::CodeBuffer(const Runner& runner)
    : CodeGenerator(kMaxBlockCodeBytes, Xbyak::DontSetProtectRWE),
      state_(new(runner.span() + Span::kState) MachineState),
      verified_({runner.code(), runner.in_job().span - verifier::kJumpTableBytes - Span::kCodeBytes,
                 runner.table(), runner.in_job().exit}) {
  state_->span = runner.in_job().span;
  setDefaultJmpNEAR(true);
  emit_ways_in_and_out();
  emit_jump_indirect();
  if (!commit()) throw std::logic_error("the verifier has refused the runtime");
  verified_.fix();
  fixed_slots_ = slots_;
}

bool CodeBuffer::has_room() const {
  return here() + kMaxBlockCodeBytes <= Span::kCodeBytes && slots_ + kMaxBlockSlots <= Span::kSlots;
}

void CodeBuffer::clear() {
  verified_.clear();
  slots_ = fixed_slots_;
  branches_.clear();
  state_->jumps.fill({});
}

bool CodeBuffer::commit() {
  const bool is_accepted =
      verified_.append({getCode(), getSize()}).refusal == verifier::Refusal::none;
  for (const auto& [slot, offset] : std::exchange(new_slots_, {})) publish(slot, offset);
  reset();
  return is_accepted;
}

uint16_t CodeBuffer::new_slot(size_t offset) {
  getSize() == 0 ? publish(slots_, offset) : void(new_slots_.emplace_back(slots_, offset));
  return slots_++;
}

void CodeBuffer::remember_jump(uint64_t target, uint16_t slot) {
  auto& [newer, older] = state_->jumps[place_of_jump(target)];
  if (newer.rip != target) older = std::exchange(newer, {target, slot});
}

size_t CodeBuffer::offset_of(const void* field) const {
  return Span::kState + (reinterpret_cast<size_t>(field) - reinterpret_cast<size_t>(state_));
}

Xbyak::RegExp CodeBuffer::in_span(const Xbyak::RegExp& offset) {
  putSeg(gs);
  if (offset.getBase().isNone() && offset.getIndex().isNone()) db(kShortAddressPrefix);
  return offset;
}

void CodeBuffer::store(uint64_t& field, uint64_t value) {
  mov(dword[at(&field)], static_cast<uint32_t>(value));
  mov(dword[at(&field) + sizeof(uint32_t)], static_cast<uint32_t>(value >> 32U));
}

void CodeBuffer::push_register(const Xbyak::Reg64& value) {
  mov(qword[in_span(esp - sizeof(uint64_t))], value);
  lea(rsp, ptr[rsp - sizeof(uint64_t)]);
}

void CodeBuffer::pop_register(const Xbyak::Reg64& into) {
  mov(into, qword[in_span(esp)]);
  lea(rsp, ptr[rsp + sizeof(uint64_t)]);
}

// The condition is the low half of the opcode, before the distance, and is 0 for jo.
void CodeBuffer::jump_if(unsigned condition, const Xbyak::Label& label) {
  jo(label, T_NEAR);
  rewrite(getSize() - sizeof(uint32_t) - 1, 0x80U | condition, 1);
}

void CodeBuffer::jump_to(size_t offset) {
  db(0xe9);
  dd(offset - (here() + sizeof(uint32_t)));
}

void CodeBuffer::jump_to_slot(const Xbyak::Reg64& through, const Xbyak::Operand& slot) {
  movzx(through.cvt32(), slot);
  putSeg(gs);
  jmp(qword[through * sizeof(uint64_t) - verifier::kJumpTableBytes]);
}

void CodeBuffer::landing() { mov(rax, qword[at(&state_->registers.general[kRax])]); }

void CodeBuffer::exit(Exit exit) {
  mov(dword[at(&state_->exit)], std::bit_cast<uint32_t>(exit));
  jump_to(leave_);
}

void CodeBuffer::exit_at(const Branch& branch) {
  mov(dword[at(&state_->resume)], branches_.size());
  jump_to(leave_at_branch_);
  branches_.push_back(branch);
}

void CodeBuffer::exit_and_resume(Exit exit) {
  mov(dword[at(&state_->resume)], slots_);
  this->exit(exit);
  new_slot(here());
  landing();
}

void CodeBuffer::emit_vector_moves(bool loading) {
  using Xbyak::Operand;
  mov(eax, dword[at(&state_->vectors)]);
  const bool wide = __builtin_cpu_supports("avx512bw");
  const bool avx = __builtin_cpu_supports("avx");
  for (int i = 0; i < (wide ? 32 : 16); ++i) {
    const Xbyak::Address place =
        ptr[in_span(eax + offsetof(VectorRegisters, data) + i * sizeof VectorRegisters::data[0])];
    const Xbyak::Xmm vector(wide ? Operand::ZMM : avx ? Operand::YMM : Operand::XMM, i);
    if (avx) {
      loading ? vmovaps(vector, place) : vmovaps(place, vector);
    } else {
      loading ? movaps(vector, place) : movaps(place, vector);
    }
  }
  for (int i = 0; wide && i < 8; ++i) {
    const Xbyak::Address place =
        ptr[in_span(eax + offsetof(VectorRegisters, masks) + i * sizeof(uint64_t))];
    loading ? kmovq(Xbyak::Opmask(i), place) : kmovq(place, Xbyak::Opmask(i));
  }
  const Xbyak::Address control = ptr[in_span(eax + offsetof(VectorRegisters, control))];
  loading ? ldmxcsr(control) : stmxcsr(control);
}

void CodeBuffer::emit_ways_in_and_out() {
  Registers& registers = state_->registers;
  RuntimeWriter runtime(*this);
  Xbyak::Label resume;
  Xbyak::Label stop;
  Xbyak::Label hand_over;
  const auto call_runtime = [&](bool (*function)()) {
    mov(esp, Span::kState);
    runtime.call(reinterpret_cast<uint64_t>(function));
    test(al, al);
  };

  leave_at_branch_ = here();
  mov(dword[at(&state_->exit)], std::bit_cast<uint32_t>(Exit{ExitKind::branch}));
  leave_ = here();
  for (int i = 0; i < kRegisterCount; ++i) {
    if (i != kRsp) mov(qword[at(&registers.general[i])], Xbyak::Reg64(i));
  }
  lahf();
  seto(al);
  mov(dword[at(&registers.flags)], eax);
  add(rsp, qword[at(&state_->stack_bias)]);
  mov(qword[at(&registers.general[kRsp])], rsp);
  call_runtime(runtime::serve);
  jz(stop);

  L(resume);
  for (int i = kRcx; i < kRegisterCount; ++i) {
    mov(Xbyak::Reg64(i), qword[at(&registers.general[i])]);
  }
  sub(rsp, qword[at(&state_->stack_bias)]);
  mov(eax, dword[at(&registers.flags)]);
  add(al, 0x7f);  // Overflows if seto found an overflow.
  sahf();
  jump_to_slot(rax, word[at(&state_->resume)]);

  L(stop);
  emit_vector_moves(false);
  new_slots_.emplace_back(kEnterSlot, here());
  call_runtime(runtime::obey);
  jz(hand_over);
  emit_vector_moves(true);
  jmp(resume);

  L(hand_over);
  mov(eax, kExitSlot);
  jump_to_slot(rax, ax);
  runtime.finish();
}

void CodeBuffer::emit_jump_indirect() {
  jump_indirect_ = here();
  Registers& registers = state_->registers;
  const JumpSlot& first = state_->jumps[0][0];
  Xbyak::Label known;
  Xbyak::Label older;
  Xbyak::Label unknown;
  mov(qword[at(&registers.general[kRcx])], rcx);
  dec(qword[at(&state_->fuel)]);
  jle(unknown);
  imul(ecx, eax, kJumpFactor);
  shr(ecx, kJumpShift);
  shl(ecx, std::countr_zero(sizeof state_->jumps[0]));
  cmp(rax, qword[in_span(ecx + offset_of(&first.rip))]);
  jne(older);
  L(known);
  mov(eax, dword[in_span(ecx + offset_of(&first.slot))]);
  mov(rcx, qword[at(&registers.general[kRcx])]);
  jump_to_slot(rax, ax);
  L(older);
  add(ecx, sizeof first);
  cmp(rax, qword[in_span(ecx + offset_of(&first.rip))]);
  je(known);
  L(unknown);
  mov(qword[at(&registers.rip)], rax);
  mov(rcx, qword[at(&registers.general[kRcx])]);
  landing();
  exit({ExitKind::jump});
}

}  // namespace pagelend::ahead
