#include "launch/terminal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "os/processes.h"

namespace pagelend {
namespace {

bool is_pipe(int fd) {
  struct stat status = {};
  return fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode);
}

// No shell of this session watches over it, as under `srun --pty`.
bool is_own_group_orphaned() { return getsid(stat_of(getpgrp()).parent) != getsid(0); }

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
  // It may have been stopped for reading too early.
  if (!is_stopped_ && lend(group)) killpg(group, SIGCONT);
  // The shell takes the terminal back only when it sees `pagelend run` stop.
  siginfo_t stop{};
  waitid(P_PID, command_, &stop, WSTOPPED | WNOHANG);
  if (stop.si_pid == 0 || stop.si_status == SIGSTOP) return;
  // In such a group the kernel would have ignored the signal.
  if (is_own_group_orphaned()) return void(killpg(group, SIGCONT));
  is_stopped_ = true;
  killpg(0, stop.si_status);
}

void TerminalLoan::before_continuing() {
  const pid_t group = getpgid(command_);
  if (std::exchange(is_stopped_, false) || (group != getpgrp() && is_stopped(command_)))
    lend(group);
}

bool TerminalLoan::lend(pid_t group) {
  if (tcgetpgrp(fd()) != getpgrp() || tcsetpgrp(fd(), group) != 0) return false;
  borrower_ = group;
  return true;
}

}  // namespace pagelend
