#pragma once

#include <thread>

#include "abi/control.h"
#include "heap/linux/blocking_calls.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// Lets one thread of a process that a signal has stopped run on alone, by ptrace. The rest of the
/// process stays stopped, and the thread joins it again when this is destroyed or the daemon dies.
/// The loop's thread makes and destroys it.
class LoneThread {
 public:
  enum class State : uint8_t { running, refused, not_needed };

  /// Runs the agent's thread and its helpers. Throws std::system_error, as does the next.
  LoneThread(BlockingCalls blocking, const ProcessHandle& process);
  /// Runs a thread that has stopped on this stack, up to its first system call on another.
  LoneThread(BlockingCalls blocking, const ProcessHandle& process, job::Range stack);
  LoneThread(const LoneThread&) = delete;
  LoneThread& operator=(const LoneThread&) = delete;
  ~LoneThread() { tracer_->request_stop(); }

  /// It is not needed once the process has been continued.
  State state() const { return *state_; }

 private:
  std::shared_ptr<std::atomic<State>> state_ = std::make_shared<std::atomic<State>>();
  /// It can wait for an exec, so the blocking pool joins it.
  std::shared_ptr<std::jthread> tracer_;
};

}  // namespace pagelend::pager
