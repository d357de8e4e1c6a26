#pragma once

#include <sys/types.h>

#include "os/fd.h"

namespace pagelend {

/// Lends the controlling terminal to a process group that the command has made.
///
/// Started by a shell, the command would lead the foreground group already, so making a group of
/// its own, as `timeout` does, would change nothing. Here `pagelend run` leads that group. Use it
/// in a process of that group which is the command's parent and blocks SIGTTOU.
class TerminalLoan {
 public:
  /// Does nothing unless `wanted`, or if the rest of a pipeline may need the terminal.
  TerminalLoan(pid_t command, bool wanted);
  TerminalLoan(const TerminalLoan&) = delete;
  TerminalLoan& operator=(const TerminalLoan&) = delete;
  ~TerminalLoan();

  /// Negative if there is no terminal to lend.
  int fd() const { return terminal_.get(); }
  /// Nothing reports a change of group, so call it regularly.
  void follow_command();
  /// Call it before passing SIGCONT on. A reader that is continued without the terminal may stop
  /// itself for good, and a second SIGCONT may cancel the user's next Ctrl-Z.
  void before_continuing();

 private:
  bool lend(pid_t group);

  pid_t command_;
  Fd terminal_;
  pid_t borrower_ = 0;
  bool is_stopped_ = false;
};

}  // namespace pagelend
