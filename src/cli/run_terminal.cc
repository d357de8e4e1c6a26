#include "cli/run_terminal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

namespace pagelend {
namespace {

bool is_pipe(int fd) {
  struct stat status = {};
  return fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode);
}

}  // namespace

TerminalLoan::TerminalLoan(pid_t command, bool wanted) : command_(command) {
  if (wanted && !is_pipe(STDOUT_FILENO) && !is_pipe(STDERR_FILENO)) {
    terminal_ = Fd(open("/dev/tty", O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  }
}

TerminalLoan::~TerminalLoan() {
  if (borrower_ != 0 && tcgetpgrp(fd()) == borrower_) tcsetpgrp(fd(), getpgrp());
}

void TerminalLoan::follow_command() {
  const pid_t group = getpgid(command_);
  if (!terminal_ || group == getpgrp()) return;
  if (tcgetpgrp(fd()) == getpgrp() && tcsetpgrp(fd(), group) == 0) {
    borrower_ = group;
    // It may have been stopped for reading too early.
    killpg(group, SIGCONT);
  }
  // The shell takes the terminal back only when it sees `pagelend run` stop.
  siginfo_t stop{};
  waitid(P_PID, command_, &stop, WSTOPPED | WNOHANG);
  if (stop.si_pid != 0 && stop.si_status != SIGSTOP) killpg(0, stop.si_status);
}

}  // namespace pagelend
