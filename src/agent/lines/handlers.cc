#include "agent/lines/handlers.h"

#include <bit>

#include "agent/base/signal_action.h"
#include "agent/base/system.h"
#include "agent/lines/code_patches.h"
#include "agent/lines/line_memory.h"
#include "agent/lines/line_reader.h"

namespace pagelend::agent {
namespace {

using lines::Layout;

[[gnu::tls_model("initial-exec")]] constinit thread_local lines::Scratch scratch{};
constinit std::array<std::atomic<Handler>, NSIG> programs_handlers{};

Action exchange_action(int number, const Action* action) {
  Action before{};
  sys(SYS_rt_sigaction, number, action, &before, sizeof before.mask);
  return before;
}

__attribute__((naked)) void call_on_stack(int /*number*/, siginfo_t* /*info*/, void* /*context*/,
                                          Handler /*handler*/, uintptr_t /*stack*/) {
  asm("push %rbp; .cfi_def_cfa_offset 16; .cfi_offset %rbp, -16;"
      "mov %rsp, %rbp; .cfi_def_cfa_register %rbp;"
      "mov %r8, %rsp; call *%rcx; leave; .cfi_def_cfa %rsp, 8; ret");
}

void run_handler(int number, siginfo_t* info, void* context) {
  constexpr size_t kRedZoneBytes = 128;
  const lines::Scratch kept = scratch;
  const Handler handler = programs_handlers[number];
  greg_t& place = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (is_for_lines(pages_at(round_down(place, kOsPageBytes), 1)))
    place = static_cast<greg_t>(original_place_of(place));
  const uintptr_t stacks = Layout::kBase + Layout::kStacks;
  const uintptr_t offset = reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - stacks;
  if (line_reader.base != 0 && offset < Layout::kStackCount * Layout::kStackBytes) {
    const auto* end =
        reinterpret_cast<lines::StackTop*>(stacks + round_up(offset, Layout::kStackBytes));
    call_on_stack(number, info, context, handler,
                  round_down(end[-1].programs_stack_pointer - kRedZoneBytes, 16));
  } else {
    handler(number, info, context);
  }
  scratch = kept;
}

}  // namespace

uintptr_t offset_of_scratch() {
  return reinterpret_cast<uintptr_t>(&scratch) -
         reinterpret_cast<uintptr_t>(__builtin_thread_pointer());
}

void wrap_handlers(uint64_t signals) {
  for (; signals != 0; signals &= signals - 1) {
    const int number = std::countr_zero(signals) + 1;
    const Action own = exchange_action(number, nullptr);
    if (!own.has_handler() || own.handler == run_handler) continue;
    programs_handlers[number] = own.handler;
    const Action wrapped{run_handler, own.flags, own.restorer, own.mask};
    // SA_RESETHAND may have taken effect in between.
    if (const Action last = exchange_action(number, &wrapped); last != own)
      exchange_action(number, &last);
  }
}

void unwrap_handler(int number, sighandler_t& handler) {
  if (std::bit_cast<Handler>(handler) == run_handler)
    handler = std::bit_cast<sighandler_t>(programs_handlers[number].load());
}

}  // namespace pagelend::agent
