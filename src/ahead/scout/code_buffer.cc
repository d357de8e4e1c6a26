#include "ahead/scout/code_buffer.h"

#include <sys/mman.h>

#include <bit>
#include <new>
#include <ranges>
#include <utility>

#include "os/fd.h"

namespace pagelend::ahead {
namespace {

constexpr size_t kCodeBytes = size_t{2} << 20U;
constexpr size_t kMaxBlockCodeBytes = size_t{64} << 10U;
constexpr size_t kMappingBytes = kCodeBytes + sizeof(MachineState);
constexpr std::array kCalleeSaved{3, 5, 12, 13, 14, 15};
constexpr uint32_t kJumpSlots = std::tuple_size_v<JumpTable>;

uint8_t* map_low() {
  void* mapping = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE | PROT_EXEC,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  must(mapping == MAP_FAILED ? -1 : 0, "cannot map memory for translated code");
  return static_cast<uint8_t*>(mapping);
}

}  // namespace

CodeBuffer::CodeBuffer() : CodeBuffer(map_low()) {}

CodeBuffer::CodeBuffer(uint8_t* mapping)
    : CodeGenerator(kCodeBytes, mapping), state_(new(mapping + kCodeBytes) MachineState) {
  emit_enter();
  emit_leave();
  emit_jump_indirect();
  fixed_bytes_ = getSize();
}

CodeBuffer::~CodeBuffer() { munmap(top_, kMappingBytes); }

bool CodeBuffer::has_room() const { return getSize() + kMaxBlockCodeBytes <= kCodeBytes; }

void CodeBuffer::clear() {
  reset();
  setSize(fixed_bytes_);
  state_->jumps.fill({});
}

void CodeBuffer::link(uint64_t end, const uint8_t* code) {
  const size_t offset = end - reinterpret_cast<uint64_t>(top_);
  rewrite(offset - sizeof(uint32_t), code - (top_ + offset), sizeof(uint32_t));
}

void CodeBuffer::remember_jump(uint64_t target, const uint8_t* code) {
  auto& [newer, older] = state_->jumps[target % kJumpSlots];
  if (newer.rip != target) older = std::exchange(newer, {target, code});
}

void CodeBuffer::store(uint64_t& field, uint64_t value) {
  mov(dword[at(&field)], static_cast<uint32_t>(value));
  mov(dword[at(&field) + sizeof(uint32_t)], static_cast<uint32_t>(value >> 32U));
}

void CodeBuffer::exit(Exit exit) {
  mov(dword[at(&state_->exit)], std::bit_cast<uint32_t>(exit));
  jmp(leave_, T_NEAR);
}

// xsave and xrstor would take a quarter as long as copying a line does.
void CodeBuffer::emit_vector_moves(bool loading) {
  using Xbyak::Operand;
  VectorRegisters& vectors = state_->vectors;
  const bool wide = __builtin_cpu_supports("avx512bw");
  const bool avx = __builtin_cpu_supports("avx");
  for (int i = 0; i < (wide ? 32 : 16); ++i) {
    const Xbyak::Address place = ptr[at(vectors.data[i].data())];
    const Xbyak::Xmm vector(wide ? Operand::ZMM : avx ? Operand::YMM : Operand::XMM, i);
    if (avx) {
      loading ? vmovaps(vector, place) : vmovaps(place, vector);
    } else {
      loading ? movaps(vector, place) : movaps(place, vector);
    }
  }
  for (int i = 0; wide && i < std::ssize(vectors.masks); ++i) {
    const Xbyak::Address place = ptr[at(&vectors.masks[i])];
    loading ? kmovq(Xbyak::Opmask(i), place) : kmovq(place, Xbyak::Opmask(i));
  }
  loading ? ldmxcsr(ptr[at(&vectors.control)]) : stmxcsr(ptr[at(&vectors.control)]);
  if (avx && !loading) vzeroupper();
}

void CodeBuffer::emit_enter() {
  enter_ = getCurr<void (*)()>();
  for (const int saved : kCalleeSaved) push(Xbyak::Reg64(saved));
  mov(qword[at(&state_->host_stack)], rsp);
  emit_vector_moves(true);
  push(qword[at(&state_->registers.flags)]);
  popf();
  for (int i = 0; i < kRegisterCount; ++i) {
    mov(Xbyak::Reg64(i), qword[at(&state_->registers.general[i])]);
  }
  jmp(qword[at(&state_->resume)]);
}

void CodeBuffer::emit_leave() {
  leave_ = getCurr();
  for (int i = 0; i < kRegisterCount; ++i) {
    mov(qword[at(&state_->registers.general[i])], Xbyak::Reg64(i));
  }
  mov(rsp, qword[at(&state_->host_stack)]);
  pushf();
  pop(qword[at(&state_->registers.flags)]);
  emit_vector_moves(false);
  cld();
  for (const int saved : std::views::reverse(kCalleeSaved)) pop(Xbyak::Reg64(saved));
  ret();
}

void CodeBuffer::emit_jump_indirect() {
  jump_indirect_ = getCurr();
  const auto give_back = [this] {
    mov(rax, qword[at(&state_->borrowed[kRax])]);
    mov(rcx, qword[at(&state_->borrowed[kRcx])]);
  };
  Xbyak::Label known;
  Xbyak::Label unknown;
  mov(qword[at(&state_->borrowed[kRax])], rax);
  mov(qword[at(&state_->borrowed[kRcx])], rcx);
  mov(rax, qword[at(&state_->value)]);
  dec(qword[at(&state_->fuel)]);
  jle(unknown);
  mov(ecx, eax);
  and_(ecx, kJumpSlots - 1);
  shl(ecx, std::countr_zero(sizeof state_->jumps[0]));
  const JumpSlot& first = state_->jumps[0][0];
  cmp(rax, qword[rcx + at(&first.rip)]);
  je(known);
  add(ecx, sizeof first);
  cmp(rax, qword[rcx + at(&first.rip)]);
  jne(unknown);
  L(known);
  mov(rax, qword[rcx + at(&first.code)]);
  mov(qword[at(&state_->resume)], rax);
  give_back();
  jmp(qword[at(&state_->resume)]);
  L(unknown);
  mov(qword[at(&state_->registers.rip)], rax);
  give_back();
  exit({ExitKind::jump});
}

}  // namespace pagelend::ahead
