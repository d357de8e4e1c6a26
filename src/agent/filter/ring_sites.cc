#include "agent/filter/ring_sites.h"

#include <cstring>

#include "agent/base/system.h"
#include "agent/filter/rings.h"
#include "agent/hooks/libc.h"

extern "C" long pagelend_ring_setup(unsigned entries, io_uring_params* parameters) {
  return pagelend::agent::on_io_uring_setup(entries, parameters);
}

// Stands for `syscall`, so it changes only %rax, %rcx and %r11.
extern "C" __attribute__((naked)) void pagelend_ring_syscall() {
  asm(R"(
    cmp $425, %eax
    je 1f
    syscall
    ret
1:  .irp register, rdi, rsi, rdx, r8, r9, r10, rbp
    push %\register
    .endr
    mov %rsp, %rbp
    sub $512, %rsp
    and $-16, %rsp
    fxsave64 (%rsp)
    call pagelend_ring_setup
    fxrstor64 (%rsp)
    mov %rbp, %rsp
    .irp register, rbp, r10, r9, r8, rdx, rsi, rdi
    pop %\register
    .endr
    ret
  )");
}

namespace pagelend::agent {
namespace {

bool write_short_jump(unsigned char* from, const unsigned char* to) {
  struct __attribute__((packed)) {
    unsigned char operation;
    int32_t distance;
  } const jump{0xe9, static_cast<int32_t>(to - from - 5)};
  return jump.distance == to - from - 5 && write_code(from, &jump, sizeof jump);
}

}  // namespace

// Only the load is overwritten, so a jump to a later instruction still finds it.
void divert_ring_site(Range range) {
  const std::span site(reinterpret_cast<unsigned char*>(range.start), range.bytes());
  // lea -128(%rsp), %rsp, past the red zone; movabs $..., %r11; call *%r11; lea 128(%rsp), %rsp.
  unsigned char call[] = {0x48, 0x8d, 0x64, 0x24, 0x80, 0x49, 0xbb, 0,    0,    0,    0, 0, 0,
                          0,    0,    0x41, 0xff, 0xd3, 0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0};
  const auto target = reinterpret_cast<uintptr_t>(pagelend_ring_syscall);
  std::memcpy(call + 7, &target, sizeof target);
  unsigned char* detour = map_code_below(range, kOsPageBytes);
  if (detour != nullptr && write_code(detour, site.data(), site.size()) &&
      write_code(detour + site.size(), call, sizeof call) &&
      write_short_jump(detour + site.size() + sizeof call, site.data() + site.size() + 2)) {
    write_short_jump(site.data(), detour);
  }
}

}  // namespace pagelend::agent
