#pragma once

#include <csignal>

#include "os/fd.h"

namespace pagelend {

/// Takes one pending instance of a blocked signal. Its `si_signo` is zero if there is none.
siginfo_t take_signal(int number, timespec patience = {});
/// The same, and says whether it was that sender's.
bool take_signal_of(int number, pid_t sender, timespec patience);
/// Reads that process's yes or no from the socket, and continues the process if it is stopped.
bool await_answer(int socket, pid_t process);

/// Lets the relay ask whether the keeper has had a signal too. The keeper is in no group of the
/// job's, so it has a copy only of a signal that was sent to every process.
class SignalCopies {
 public:
  /// Call it in `pagelend run`. Throws std::system_error.
  SignalCopies();

  /// These are for the keeper, which leaves all signals but SIGCHLD pending. Call `answer` once
  /// `questions` is readable.
  int questions() const { return keepers_.get(); }
  static void answer(int questions);

  /// These are for the relay. The copy is used up.
  int answers() const { return relays_.get(); }
  bool has_had(pid_t keeper, int number, pid_t sender, timespec patience) const;

 private:
  Fd keepers_;
  Fd relays_;
};

}  // namespace pagelend
