#include "agent/entering/cancelling.h"

#include <ctime>
#include <utility>

#include "agent/attaching/link.h"
#include "agent/base/signal_action.h"
#include "agent/entering/site_calls.h"

extern "C" [[gnu::visibility("hidden")]] void pagelend_cancel_handler();
extern "C" [[gnu::visibility("hidden")]] void pagelend_empty_handler();

namespace pagelend::agent {
namespace {

constinit std::atomic<Handler> programs_handler = nullptr;

// The thread needs only a moment to leave, unless it waits for a mutex that inherits priority.
void signal_again_soon() {
  constexpr itimerspec kSoon{.it_value = {.tv_nsec = 1'000'000}};
  sigevent event{.sigev_value = {.sival_ptr = &programs_handler},
                 .sigev_signo = kCancelSignal,
                 .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = static_cast<pid_t>(sys(SYS_gettid));
  int timer = 0;
  if (failed(sys(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer)))
    end_job("a thread of a static program was cancelled in a hook, and could get no timer");
  sys(SYS_timer_settime, timer, 0, &kSoon, nullptr);
}

}  // namespace

/// Gives the handler that is to run in its place.
extern "C" [[gnu::used]] Handler pagelend_on_cancel(int /*number*/, siginfo_t* info,
                                                    ucontext_t* context) {
  if (info->si_code == SI_TIMER && info->si_ptr == &programs_handler) {
    sys(SYS_timer_delete, info->si_timerid);
    info->si_code = SI_TKILL;
    info->si_pid = static_cast<pid_t>(sys(SYS_getpid));
  }
  if (info->si_code != SI_TKILL || bring_to_program(context->uc_mcontext.gregs))
    return programs_handler;
  signal_again_soon();
  return reinterpret_cast<Handler>(pagelend_empty_handler);
}

// It leaves no frame of its own for the unwinder to meet.
asm(R"(
  .pushsection .text
pagelend_cancel_handler:
  push %rdi
  push %rsi
  push %rdx
  call pagelend_on_cancel
  pop %rdx
  pop %rsi
  pop %rdi
  jmp *%rax
pagelend_empty_handler:
  ret
  .popsection
)");

long on_cancel_action(uintptr_t wanted, uintptr_t old, size_t mask_bytes) {
  const auto own = reinterpret_cast<Handler>(pagelend_cancel_handler);
  const Handler before = programs_handler;
  const auto* given = reinterpret_cast<const Action*>(wanted);
  Action action{};
  if (is_readable(reinterpret_cast<const uint64_t*>(given)) && is_readable(&given->mask))
    action = *given;
  if ((action.flags & SA_SIGINFO) != 0 && action.has_handler() &&
      mask_bytes == sizeof action.mask) {
    programs_handler = std::exchange(action.handler, own);
    given = &action;
  }
  const long result = sys(SYS_rt_sigaction, kCancelSignal, given, old, mask_bytes);
  auto* told = reinterpret_cast<Action*>(old);
  if (result == 0 && told != nullptr && told->handler == own) told->handler = before;
  return result;
}

}  // namespace pagelend::agent
