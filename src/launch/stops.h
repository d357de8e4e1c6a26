#pragma once

// A shell takes its terminal back only when it sees its own child stop. So `pagelend run` stops
// when the command does, and goes on when that goes on or ends.

#include <csignal>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend {

/// By this signal, the relay tells `pagelend run` that the command has stopped. It is read after
/// any SIGCONT that is pending too.
inline int stop_notice() { return SIGRTMAX; }

inline bool is_terminal_stop(int signal) {
  return signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
}

inline bool is_pending(int signal) {
  sigset_t pending;
  return sigpending(&pending) == 0 && sigismember(&pending, signal) != 0;
}

/// The relay's side. Use it in the command's parent, which blocks SIGCHLD.
class StopWatch {
 public:
  StopWatch(pid_t command, pid_t run);
  StopWatch(const StopWatch&) = delete;
  StopWatch& operator=(const StopWatch&) = delete;
  ~StopWatch();

  /// Call `follow_command` when this is readable, and regularly while `is_undecided`.
  int fd() const { return changes_.get(); }
  bool is_undecided() const { return tell_at_ != kNever; }
  void follow_command();
  /// Call it once a signal that `pagelend run` has had from somebody else has been passed on.
  void hear_of(int signal);
  /// Whether `pagelend run` may stop for a notice, which can be old. It will then be continued.
  bool lets_run_stop();

 private:
  void continue_run();

  pid_t command_;
  Fd run_;
  Fd changes_;
  Time tell_at_ = kNever;
  bool has_told_ = false;
  /// For a signal of its own, which the command may outlive without stopping for long.
  bool may_have_stopped_ = false;
};

/// Call it in `pagelend run`, which blocks every signal, after a `stop_notice` or once it has
/// passed another signal on. If that stops the command, it returns once we have been continued.
void stop_with(pid_t command, int signal);

/// `process` is a pidfd.
void send_signal(int process, int signal);

}  // namespace pagelend
