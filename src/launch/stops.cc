#include "launch/stops.h"

#include <sys/signalfd.h>
#include <sys/syscall.h>

#include "launch/signal_copies.h"
#include "os/processes.h"

namespace pagelend {
namespace {

/// A shorter stop may be pagelend's own: that of a job which is being ended, or one that the keeper
/// has passed on too late and takes back.
constexpr Duration kShortestStop = 150ms;

// A tracer's stops are only for the tracer to hear of.
bool is_suspended(pid_t process) { return status_line(process, "State:\t").starts_with('T'); }

bool has_default_action(pid_t process, int signal) {
  const auto lacks_it = [&](const char* name) {
    const uint64_t signals = std::strtoull(status_line(process, name).c_str(), nullptr, 16);
    return ((signals >> (signal - 1U)) & 1U) == 0;
  };
  return lacks_it("SigIgn:\t") && lacks_it("SigCgt:\t");
}

sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return set;
}

}  // namespace

StopWatch::StopWatch(pid_t command, pid_t run) : command_(command), run_(open_process(run)) {
  const sigset_t changes = only(SIGCHLD);
  changes_ = Fd(signalfd(-1, &changes, SFD_CLOEXEC | SFD_NONBLOCK));
  // The signal for an earlier stop has been dropped.
  if (is_suspended(command_)) tell_at_ = Time::clock::now() + kShortestStop;
}

StopWatch::~StopWatch() {
  has_told_ |= may_have_stopped_;
  continue_run();
}

// A needless SIGCONT of ours would discard the next stop, or merge with the SIGCONT after that.
void StopWatch::hear_of(int signal) {
  if (is_terminal_stop(signal)) may_have_stopped_ = true;
  if (signal == SIGCONT && !is_suspended(command_)) has_told_ = may_have_stopped_ = false;
}

bool StopWatch::lets_run_stop() {
  if (!is_suspended(command_)) return false;
  has_told_ = true;
  return true;
}

void StopWatch::follow_command() {
  const Time now = Time::clock::now();
  if (signalfd_siginfo change{}; read(fd(), &change, sizeof change) > 0) {
    const bool is_stopped = is_suspended(command_);
    tell_at_ = is_stopped ? now + kShortestStop : kNever;
    if (!is_stopped) continue_run();
  }
  if (now < tell_at_) return;
  tell_at_ = kNever;
  has_told_ = true;
  // If the user can queue no more signals, a plain one would arrive without its sender.
  siginfo_t notice{};
  notice.si_signo = stop_notice();
  notice.si_code = SI_QUEUE;
  notice.si_pid = getpid();
  syscall(SYS_pidfd_send_signal, run_.get(), notice.si_signo, &notice, 0);
}

void StopWatch::continue_run() {
  if (std::exchange(has_told_, false)) send_signal(run_.get(), SIGCONT);
}

// A blocked stop is cancelled by any later SIGCONT, so the last look at the command cannot be out
// of date. That is why SIGTSTP stands for SIGSTOP.
void stop_with(pid_t command, int signal) {
  const bool is_notice = signal == stop_notice();
  const int stop = is_notice ? SIGTSTP : signal;
  const auto is_due = [&] {
    return is_suspended(command) || (!is_notice && has_default_action(command, stop));
  };
  if (command == 0 || !is_terminal_stop(stop) || !is_due() || is_pending(SIGCONT)) return;
  (void)std::signal(stop, SIG_DFL);
  (void)raise(stop);
  if (!is_due()) return void(take_signal(stop));
  const sigset_t set = only(stop);
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
  sigprocmask(SIG_BLOCK, &set, nullptr);
}

void send_signal(int process, int signal) {
  syscall(SYS_pidfd_send_signal, process, signal, nullptr, 0);
}

}  // namespace pagelend
