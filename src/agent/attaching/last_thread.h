#pragma once

// A process ends when its last thread does, and the agent's thread must not keep it alive. That
// matters where the last thread ends only itself, as a child of `clone` does when its function
// returns.

namespace pagelend::agent {

/// Ends the calling thread of the program, and the process with it if it is the last.
long on_thread_exit(int status);
/// The same, but the caller ends a thread that is not the last.
void before_thread_exit(int status);

/// Lets the agent's thread find that it has been left alone, by threads that passed no hook.
class LastThreadWatch {
 public:
  /// It opens what it needs at once, since the program may change its root.
  LastThreadWatch();

  /// Does not return if the program has no thread left.
  void exit_if_alone() const;

 private:
  long file_;
};

}  // namespace pagelend::agent
