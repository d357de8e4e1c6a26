#pragma once

#include <thread>

#include "os/process_handle.h"
#include "pager/linux/blocking_calls.h"

namespace pagelend::pager {

/// Lets the witness of a process that a signal has stopped run on alone, by ptrace. The rest of the
/// process stays stopped, and the thread joins it again when this is destroyed or the daemon dies.
/// The loop's thread makes and destroys it.
class LoneThread {
 public:
  enum class State : uint8_t { running, refused, not_needed };

  /// Throws std::system_error.
  LoneThread(BlockingCalls blocking, const ProcessHandle& process);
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
