#pragma once

#include <sys/socket.h>

#include <functional>
#include <thread>

#include "pager/linux/blocking_pool.h"

namespace pagelend::pager {

/// Holds the threads that share a process's memory still, by ptrace, for as long as it lives. No
/// call replaces a mapping only if it is unchanged, so this is how the agent can do that safely.
/// The program notices no more than it would of a debugger. The loop's thread makes and destroys
/// it.
class ThreadHold {
 public:
  /// `spared` is the agent's thread, as the process itself numbers it. `done` is called on the loop
  /// once no other thread can change a mapping, or with false if one cannot be traced.
  ThreadHold(EventLoop& loop, BlockingPool& blocking, const ucred& process, pid_t spared,
             std::function<void(bool held)> done);
  ThreadHold(const ThreadHold&) = delete;
  ThreadHold& operator=(const ThreadHold&) = delete;
  ~ThreadHold() { tracer_->request_stop(); }

 private:
  Lifetime lifetime_;
  /// The kernel lets the threads go when their tracer ends, even if the daemon is killed. It can
  /// hang behind an exec, so the blocking pool joins it.
  std::shared_ptr<std::jthread> tracer_;
};

}  // namespace pagelend::pager
