#pragma once

#include <functional>

#include "pager/linux/blocking_calls.h"
#include "pager/linux/tracer.h"

namespace pagelend::pager {

/// Holds the threads that share a process's memory still, by ptrace. No call replaces a mapping
/// only if it is unchanged, so this is how the agent can do that safely. The process's witness is
/// the agent's thread, and is spared. The loop's thread calls all members, and none of them waits.
class ThreadHold {
 public:
  ThreadHold(EventLoop& loop, BlockingCalls blocking, ProcessHandle process);
  ThreadHold(const ThreadHold&) = delete;
  ThreadHold& operator=(const ThreadHold&) = delete;
  ~ThreadHold();

  /// `done` is called on the loop once no other thread can change a mapping, unless `release` comes
  /// first. That may be never, so the caller must give up in the end. `finisher` is as in Tracer.
  void hold(uintptr_t finisher, std::function<void(Grip)> done);
  void release();

  /// If the daemon exits meanwhile, a thread may go on with a call that its stop has cut short.
  static bool any_under_way();

 private:
  class Tracing;

  EventLoop& loop_;
  BlockingCalls blocking_;
  ProcessHandle process_;
  /// It exists from `hold` until `release`.
  std::optional<Lifetime> hold_;
  /// Its thread can wait for an exec, so the blocking pool destroys it.
  std::shared_ptr<std::unique_ptr<Tracing>> tracing_;
};

}  // namespace pagelend::pager
