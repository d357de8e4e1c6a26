#include "ahead/scout/code_buffer.h"

#include <sys/mman.h>

#include <bit>
#include <new>
#include <ranges>

#include "os/fd.h"

namespace pagelend::ahead {
namespace {

constexpr size_t kCodeBytes = size_t{2} << 20U;
constexpr size_t kMaxBlockCodeBytes = size_t{64} << 10U;
constexpr size_t kMappingBytes = kCodeBytes + sizeof(MachineState);
/// The x87, SSE, AVX and AVX-512 registers.
constexpr uint32_t kVectorComponents = 0xe7;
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
  state_->jumps[target % kJumpSlots] = {target, code};
}

void CodeBuffer::store(uint64_t& field, uint64_t value) {
  mov(dword[at(&field)], static_cast<uint32_t>(value));
  mov(dword[at(&field) + sizeof(uint32_t)], static_cast<uint32_t>(value >> 32U));
}

void CodeBuffer::exit(Exit exit) {
  mov(dword[at(&state_->exit)], std::bit_cast<uint32_t>(exit));
  jmp(leave_, T_NEAR);
}

void CodeBuffer::emit_enter() {
  enter_ = getCurr<void (*)()>();
  for (const int saved : kCalleeSaved) push(Xbyak::Reg64(saved));
  mov(qword[at(&state_->host_stack)], rsp);
  mov(eax, kVectorComponents);
  xor_(edx, edx);
  mov(rcx, reinterpret_cast<size_t>(state_->vector_registers.data()));
  db(0x29ae0f, 3);  // xrstor [rcx]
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
  mov(eax, kVectorComponents);
  xor_(edx, edx);
  mov(rcx, reinterpret_cast<size_t>(state_->vector_registers.data()));
  db(0x31ae0f, 3);  // xsaveopt [rcx]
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
  Xbyak::Label unknown;
  mov(qword[at(&state_->borrowed[kRax])], rax);
  mov(qword[at(&state_->borrowed[kRcx])], rcx);
  mov(rax, qword[at(&state_->value)]);
  dec(qword[at(&state_->fuel)]);
  jle(unknown);
  mov(ecx, eax);
  and_(ecx, kJumpSlots - 1);
  shl(ecx, std::countr_zero(sizeof(JumpSlot)));
  cmp(rax, qword[rcx + at(&state_->jumps[0].rip)]);
  jne(unknown);
  mov(rax, qword[rcx + at(&state_->jumps[0].code)]);
  mov(qword[at(&state_->resume)], rax);
  give_back();
  jmp(qword[at(&state_->resume)]);
  L(unknown);
  mov(qword[at(&state_->registers.rip)], rax);
  give_back();
  exit({ExitKind::jump});
}

}  // namespace pagelend::ahead
