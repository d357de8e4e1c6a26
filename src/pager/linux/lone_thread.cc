#include "pager/linux/lone_thread.h"

#include <sys/ptrace.h>

#include <csignal>

namespace pagelend::pager {
namespace {

using State = LoneThread::State;

/// The thread waits this long when its process is continued, or stopped again.
constexpr Duration kLookInterval = 2ms;

// The thread blocks all signals that can be blocked. A trap shows the signal that has stopped its
// process, or SIGTRAP if that runs.
State run_alone(const ProcessHandle& process, const std::stop_token& stop) {
  const pid_t thread = process.witness();
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return State::refused;
  if (!process.look_inside([](pid_t /*thread*/) { return true; })) return State::refused;
  ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
    siginfo_t trap{};
    if (ptrace(PTRACE_GETSIGINFO, thread, nullptr, &trap) != 0) {
      if (!process.is_alive()) break;
    } else if (trap.si_code >> 8 != PTRACE_EVENT_STOP || trap.si_signo == SIGTRAP) {
      break;
    } else {
      ptrace(PTRACE_CONT, thread, nullptr, nullptr);
    }
  }
  return State::not_needed;
}

}  // namespace

LoneThread::LoneThread(BlockingCalls blocking, const ProcessHandle& process)
    : tracer_(blocking.keep(std::jthread([process, state = state_](const std::stop_token& stop) {
        *state = run_alone(process, stop);
      }))) {}

}  // namespace pagelend::pager
