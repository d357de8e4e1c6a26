#include "heap/linux/lone_thread.h"

#include <sys/ptrace.h>
#include <sys/user.h>

#include <algorithm>
#include <csignal>

#include "heap/linux/proc_threads.h"

namespace pagelend::pager {
namespace {

using State = LoneThread::State;

/// The thread waits this long when its process is continued, or stopped again.
constexpr Duration kLookInterval = 2ms;
constexpr int kLooksBetweenSearches = 50;

// A trap shows the signal that has stopped the process, or SIGTRAP if that runs.
bool is_stop_of_process(const siginfo_t& trap) {
  return trap.si_code >> 8 == PTRACE_EVENT_STOP && trap.si_signo != SIGTRAP;
}

// The thread blocks all signals that can be blocked.
State run_alone(const ProcessHandle& process, pid_t thread, const std::stop_token& stop) {
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0 ||
      !process.look_inside([&](pid_t) { return tgkill(process.pid(), thread, 0) == 0; })) {
    return State::refused;
  }
  ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
    siginfo_t trap{};
    if (ptrace(PTRACE_GETSIGINFO, thread, nullptr, &trap) != 0) {
      if (!process.is_alive() || has_exited(thread)) break;
    } else if (!is_stop_of_process(trap)) {
      break;
    } else {
      ptrace(PTRACE_CONT, thread, nullptr, nullptr);
    }
  }
  return State::not_needed;
}

/// Each thread has its own. Seizing waits for an exec, which waits for the tracers of the threads
/// that it has ended.
struct Tracer {
  Tracer(const ProcessHandle& process, pid_t traced)
      : thread(
            [=, this](const std::stop_token& stop) { state = run_alone(process, traced, stop); }) {}

  std::atomic<State> state = State::running;
  std::jthread thread;
};

State run_agent(const ProcessHandle& process, const std::stop_token& stop) try {
  const Tracer agent(process, process.agent_thread());
  std::map<pid_t, Tracer> helpers;
  for (int looks = 0; !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
    if (agent.state != State::running) return agent.state;
    if (looks++ % kLooksBetweenSearches != 0) continue;
    std::erase_if(helpers, [](const auto& each) { return each.second.state != State::running; });
    for (const pid_t thread : threads_of(process.pid())) {
      if (thread != process.agent_thread() && helps_agent(thread))
        helpers.try_emplace(thread, process, thread);
    }
  }
  return State::not_needed;
} catch (const std::system_error&) {
  return State::refused;  // No thread can be started at present.
}

// A thread that is stopped has trapped when it is seized. One that has been continued meanwhile is
// not interrupted, which the program could notice. The mark on the traps of system calls keeps the
// kernel from turning the last one into a signal when the tracer ends.
State leave_stack(const ProcessHandle& process, job::Range stack, const std::stop_token& stop) {
  constexpr int kSystemCallTrap = SIGTRAP | 0x80;
  const auto is_on_stack = [&](pid_t thread) {
    return stack.contains(stack_pointer_of(thread)) && is_stopped(thread);
  };
  const std::vector<pid_t> threads = threads_of(process.pid());
  const auto found = std::ranges::find_if(threads, is_on_stack);
  if (found == threads.end()) return State::not_needed;
  const pid_t thread = *found;
  const auto is_its = [&](pid_t /*agent_thread*/) {
    return std::ranges::count(threads_of(process.pid()), thread) > 0;
  };
  if (ptrace(PTRACE_SEIZE, thread, nullptr, long{PTRACE_O_TRACESYSGOOD}) != 0 ||
      !process.look_inside(is_its)) {
    return State::refused;
  }
  for (bool has_run = false; !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
    siginfo_t trap{};
    user_regs_struct registers{};
    if (ptrace(PTRACE_GETSIGINFO, thread, nullptr, &trap) != 0) {
      if (!has_run || has_exited(thread)) break;
    } else if ((!is_stop_of_process(trap) && trap.si_code != kSystemCallTrap) ||
               ptrace(PTRACE_GETREGS, thread, nullptr, &registers) != 0 ||
               !stack.contains(registers.rsp)) {
      break;
    } else {
      ptrace(PTRACE_SYSCALL, thread, nullptr, nullptr);
      has_run = true;
    }
  }
  return State::not_needed;
}

}  // namespace

LoneThread::LoneThread(BlockingCalls blocking, const ProcessHandle& process, job::Range stack)
    : tracer_(
          blocking.keep(std::jthread([process, stack, state = state_](const std::stop_token& stop) {
            *state = leave_stack(process, stack, stop);
          }))) {}

LoneThread::LoneThread(BlockingCalls blocking, const ProcessHandle& process)
    : tracer_(blocking.keep(std::jthread([process, state = state_](const std::stop_token& stop) {
        *state = run_agent(process, stop);
      }))) {}

}  // namespace pagelend::pager
