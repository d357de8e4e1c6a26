#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <functional>

#include "launch/signal_copies.h"

namespace pagelend {

/// The command's parent, which passes on the signals of `pagelend run` that the command has missed.
///
/// A signal does not say whether it was sent to one process or to its whole group. The relay stays
/// in the group with every signal blocked, so it has a copy exactly if the command has had one.
/// Being in the terminal's session, it also keeps a group that the command makes from being
/// orphaned, and lends the terminal to that group.
class Relay {
 public:
  struct Started {
    pid_t relay = 0;
    pid_t command = 0;
  };

  /// Call it in `pagelend run`. Throws std::system_error.
  Relay();

  /// Forks the relay, whose child has the job's `mark` and calls `become_command`. It exits when
  /// the command does, and leaves that to the caller to reap, who is a subreaper and blocks every
  /// signal. Throws std::system_error.
  Started start(uint64_t mark, const std::function<void()>& become_command) const;

  const SignalCopies& copies() const { return copies_; }

  /// These are for `pagelend run`. Once `greeting` is readable, call `hear_greeting`. After that,
  /// `is_ready` holds and `pass_on` may be called.
  int greeting() const { return is_ready() ? -1 : ours_.get(); }
  void hear_greeting();
  bool is_ready() const { return !theirs_; }
  /// Both are zero before the greeting.
  pid_t pid() const { return started_.relay; }
  pid_t command() const { return started_.command; }
  /// Until then it has every signal blocked, so that it can be given those that came before it.
  void let_command_start() const;
  /// Returns once the command has had the signal, or the relay has gone.
  void pass_on(const signalfd_siginfo& signal) const;
  /// Call it before stopping for a `stop_notice`.
  bool may_stop() const;

 private:
  struct Question;
  class Process;

  bool ask(const Question& question) const;

  Fd ours_;
  Fd theirs_;
  SignalCopies copies_;
  pid_t run_;
  Started started_;
};

}  // namespace pagelend
