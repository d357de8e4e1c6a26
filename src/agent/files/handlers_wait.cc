#include "agent/files/handlers_wait.h"

#include <algorithm>
#include <bit>

namespace pagelend::agent {

void HandlersWait::open_unhandled(uint64_t signals) {
  uint64_t open = 0;
  for (uint64_t left = signals & ~examined_ & ~blocked_.before(); left != 0; left &= left - 1) {
    struct {
      sighandler_t handler;
      uint64_t flags, restorer, mask;
    } action{};
    sys(SYS_rt_sigaction, std::countr_zero(left) + 1, 0, &action, sizeof open);
    if (action.handler == SIG_DFL || action.handler == SIG_IGN) open |= left & -left;
  }
  examined_ |= signals;
  if (open != 0) sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &open, 0, sizeof open);
}

void HandlersWait::may_wait() {
  open_unhandled((1U << SIGHUP | 1U << SIGINT | 1U << SIGQUIT | 1U << SIGTERM) / 2);
}

bool HandlersWait::holds_up_a_handler() {
  const auto pending = [this] {
    uint64_t signals = 0;
    sys(SYS_rt_sigpending, &signals, sizeof signals);
    return signals & ~blocked_.before();
  };
  const uint64_t signals = pending();
  open_unhandled(signals);
  return signals != 0 && (signals & pending()) != 0;
}

long HandlersWait::on_own_stack(long (*work)(const void*), const void* argument) {
  struct alignas(16) Call {
    long (*work)(const void*);
    const void* argument;
  };
  static constinit std::atomic<size_t> waiters = 0;
  auto& stacks = process->read_stacks;
  auto* stack = std::ranges::find_if(stacks, [](auto& each) { return each.user.try_lock(); });
  if (stack == std::end(stacks)) {
    waits();
    stack = &stacks[++waiters % std::size(stacks)];
    stack->user.lock();
  }
  const std::scoped_lock lock(std::adopt_lock, stack->user);
  buffer_ = stack->buffer;
  return call_on_stack(new (std::end(stack->bytes) - sizeof(Call)) Call{work, argument},
                       [](void* top) {
                         const Call& call = *static_cast<Call*>(top);
                         return call.work(call.argument);
                       });
}

}  // namespace pagelend::agent
