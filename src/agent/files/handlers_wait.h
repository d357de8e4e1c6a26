#pragma once

#include "abi/read_client.h"
#include "agent/process.h"

namespace pagelend::agent {

/// While it lasts, no handler runs, as none does inside a read of a file. Once it has been told of
/// a wait, other signals end or stop the process as usual.
class HandlersWait final : public reads::Client::Waiter {
 public:
  void waits() override { open_unhandled(kEverySignal); }
  /// The same for the signals by which people end a program, at a tenth of the cost.
  void may_wait();
  /// Whether a handler will run when this ends.
  bool holds_up_a_handler();

  /// Runs `work` on a stack of the agent's, since the thread's own may be tiny.
  template <class Work>
  long on_own_stack(const Work& work) {
    return on_own_stack(
        [](const void* same) -> long { return (*static_cast<const Work*>(same))(); }, &work);
  }
  /// It comes with that stack, and suits direct I/O.
  std::span<std::byte> buffer() const { return buffer_; }

 private:
  void open_unhandled(uint64_t signals);
  long on_own_stack(long (*work)(const void*), const void* argument);

  SignalsBlocked blocked_;
  uint64_t examined_ = 0;
  std::span<std::byte> buffer_;
};

}  // namespace pagelend::agent
