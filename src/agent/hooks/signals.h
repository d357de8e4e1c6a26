#pragma once

// No signal handler may run inside a hook. But the kernel drops an ignored signal only if the
// thread that it is aimed at has not blocked it. Otherwise it wakes another thread, whose wait may
// end with EINTR. So hooks leave the ignored signals open, and a new handler waits for those hooks.

#include <cstdint>

namespace pagelend::agent {

inline constexpr uint64_t kEverySignal = ~uint64_t{0};

/// Adds to the thread's mask, and gives that as it was.
uint64_t block_signals(uint64_t signals);

struct alignas(uint64_t) OpenSignals {
  /// Those that have left some open.
  uint64_t hooks : 22;
  /// The NewActions that are under way, and all that have begun.
  uint64_t changes : 22;
  uint64_t changes_begun : 20;
};

/// While it lasts, no handler runs on this thread.
class SignalsBlocked {
 public:
  SignalsBlocked();
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;
  ~SignalsBlocked();

  /// The mask that it will put back.
  uint64_t before() const { return before_; }

 private:
  uint64_t before_ = 0;
  bool is_counted_ = false;
};

/// A signal's action may be changed while it lasts. It does nothing for a number that is none.
class NewAction {
 public:
  explicit NewAction(int number);
  NewAction(const NewAction&) = delete;
  NewAction& operator=(const NewAction&) = delete;
  ~NewAction();

 private:
  uint64_t signal_;
};

/// Call it outside any hook.
void await_hooks_with_open_signals();

/// A child is born with a stop that its group has got during the fork, unless a SIGCONT has been
/// queued since. One without a handler is queued only while it is blocked. These two block it in a
/// process with one thread, where that wakes no other.
void begin_queueing_continues();
void end_queueing_continues();

/// Call it if each change through libc will have its NewAction. Until then no signal is left open.
void expect_every_new_action();
bool sees_every_new_action();

}  // namespace pagelend::agent
