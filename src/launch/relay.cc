#include "launch/relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "heap/linux/keeper_mark.h"
#include "launch/descendants.h"
#include "launch/inheritance.h"
#include "launch/stops.h"
#include "launch/terminal.h"
#include "os/job_mark.h"
#include "os/processes.h"
#include "os/socket_pair.h"

namespace pagelend {
namespace {

/// Slurm and systemd signal a job's processes one by one, so the relay's copy may come this late.
constexpr timespec kSweepTime{.tv_nsec = 20'000'000};
/// How often a command that may want the terminal is looked for.
constexpr int kLookMilliseconds = 50;
/// In place of a signal's number, it asks whether `pagelend run` may stop.
constexpr int kMayStop = -1;

// Whoever picks `pagelend run` by its arguments must miss the relay.
void replace_arguments() {
  std::ifstream file("/proc/self/cmdline");
  const auto bytes = std::distance(std::istreambuf_iterator<char>(file), {});
  if (bytes > 0) std::strncpy(program_invocation_name, kRelayName, bytes - 1);
}

// Slurm may know a task only by its group, and kill that when the job ends. So while the command's
// group has members, one process stands in for them there, and another kills them if it dies.
void stand_in_for_group(pid_t command) {
  const auto is_left = [command](pid_t other) {
    return other != command && getpgid(other) == command;
  };
  std::array<int, 2> ends{};
  if (std::ranges::none_of(all_processes(), is_left) ||
      socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0 || fork() != 0) {
    return;
  }
  const pid_t watcher = fork();
  if (watcher >= 0) setpgid(watcher == 0 ? getpid() : watcher, 0);
  pollfd gone{ends.at(watcher == 0 ? 0 : 1), POLLIN};
  close_all_but({gone.fd});
  while (killpg(command, 0) == 0) {
    if (poll(&gone, 1, kLookMilliseconds) == 0) continue;
    if (watcher == 0) killpg(command, SIGKILL);
    return;
  }
}

std::array<Fd, 2> make_pipe() {
  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC), "pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

bool is_slurms_task(pid_t run) {
  const char* task = std::getenv("SLURM_TASK_PID");
  return task != nullptr && task == std::to_string(run) && getpgrp() == run;
}

}  // namespace

/// `pagelend run` has had a signal. The answer is whether the relay has had it too. The number 0
/// lets the command start, and has no answer.
struct Relay::Question {
  int number;
  pid_t sender;
  /// It must reach the command even if it was not sent to the whole group.
  bool is_owed;
};

/// The relay's own side.
class Relay::Process {
 public:
  Process(int socket, const SignalCopies& copies, pid_t run, pid_t command, Fd gate)
      : socket_(socket),
        gate_(std::move(gate)),
        copies_(copies),
        run_(run),
        command_(command),
        run_leads_(run == getpgrp()) {}

  void follow_command(const Fd& keeper) {
    TerminalLoan terminal(command_, run_leads_);
    close_all_but({socket_, copies_.answers(), terminal.fd(), keeper.get(), gate_.get()});
    // Only now is there surely room for these.
    const Fd command = open_process(command_);
    Fd run = open_process(run_);
    if (!run && errno == ESRCH) anchor_group();
    StopWatch stops(command_, run_);
    for (;;) {
      std::array<pollfd, 5> ready{{{command.get(), POLLIN},
                                   {socket_, POLLIN},
                                   {keeper.get(), POLLIN},
                                   {run.get(), POLLIN},
                                   {stops.fd(), POLLIN}}};
      poll(ready.data(), ready.size(),
           terminal.fd() >= 0 || stops.is_undecided() ? kLookMilliseconds : -1);
      if (ready[2].revents != 0 || ready[3].revents != 0) {
        run = Fd();
        anchor_group();
      }
      // A small program has no agent that would end it, and nobody else may be left to.
      if (ready[2].revents != 0) {
        prctl(PR_SET_CHILD_SUBREAPER, 1);
        if (getppid() == run_) end_descendants_of(run_);
        return kill_descendants();
      }
      if (ready[0].revents != 0) return;
      if (ready[1].revents != 0) answer(terminal, stops);
      terminal.follow_command();
      stops.follow_command();
    }
  }

 private:
  // The job is about to be stopped, and the kernel would continue it if its group were orphaned by
  // the caller's exit. No group is, while a member has a parent elsewhere in the session. One that
  // is orphaned already must stay so, or the command's death would hang up on its other members.
  void anchor_group() const {
    if (getpgid(command_) == getpgrp() && !is_orphaned(getpgrp())) setpgid(0, 0);
  }

  void answer(TerminalLoan& terminal, StopWatch& stops) {
    Question question{};
    if (recv(socket_, &question, sizeof question, 0) != sizeof question) {
      socket_ = -1;
      return;
    }
    if (question.number == 0) return void(gate_ = Fd());
    if (question.number == kMayStop) {
      const bool may_stop = stops.lets_run_stop();
      return void(send(socket_, &may_stop, sizeof may_stop, MSG_NOSIGNAL));
    }
    const timespec patience = question.is_owed ? kSweepTime : timespec{};
    const bool to_group = take_signal_of(question.number, question.sender, patience);
    // A command in our group has had the signal either way.
    const bool matters = to_group && getpgid(command_) != getpgrp();
    const bool to_all = copies_.has_had(keeper_, question.number, question.sender,
                                        matters ? patience : timespec{}) &&
                        to_group;
    if (question.number == SIGCONT) terminal.before_continuing();
    if (question.number == SIGCONT && stopped_too_late_ != 0)
      kill(std::exchange(stopped_too_late_, 0), SIGCONT);
    if (!to_all && question.sender != command_ && question.sender != getpid()) {
      deliver(question, to_group);
    }
    if (question.sender != getpid()) stops.hear_of(question.number);
    send(socket_, &to_group, sizeof to_group, MSG_NOSIGNAL);
  }

  void deliver(const Question& question, bool to_group) {
    const pid_t group = getpgid(command_);
    if (to_group && group == getpgrp()) return;
    // Without `pagelend run`, the command would have led the group that the sender meant.
    if (to_group && run_leads_) {
      if (group > 1) pass_to(-group, question.number);
    } else if (question.is_owed) {
      pass_to(command_, question.number);
    }
  }

  void pass_to(pid_t target, int signal) {
    kill(target, signal);
    if (is_terminal_stop(signal)) stopped_too_late_ = is_pending(SIGCONT) ? target : 0;
  }

  int socket_;
  /// The command starts once it is closed.
  Fd gate_;
  const SignalCopies& copies_;
  pid_t keeper_ = getppid();
  pid_t run_;
  pid_t command_;
  bool run_leads_;
  /// As for `kill`, or zero. A SIGCONT has taken our or the keeper's copy of a stop away, and we
  /// have passed that on after both.
  pid_t stopped_too_late_ = 0;
};

Relay::Relay() : run_(getpid()) { std::tie(ours_, theirs_) = make_socket_pair(); }

Relay::Started Relay::start(uint64_t mark, const std::function<void()>& become_command) const {
  auto [reader, writer] = make_pipe();
  auto [gate, gate_closer] = make_pipe();
  const Fd keeper = open_process(getpid());
  must(keeper.get(), "pidfd_open");
  const pid_t relay = must(fork(), "cannot start a process");
  // A negative errno, if it could not be started.
  pid_t command = -ESRCH;
  if (relay != 0) {
    writer = Fd();
    gate_closer = Fd();
    std::ignore = read(reader.get(), &command, sizeof command);
    if (command > 0) return {relay, command};
    throw std::system_error(-command, std::generic_category(), "cannot start the command");
  }
  prctl(PR_SET_NAME, kRelayName);
  const uint64_t own_mark = set_job_mark(mark);
  command = fork();
  if (command < 0) command = -errno;
  if (command == 0) {
    writer = Fd();
    gate_closer = Fd();
    char nothing = 0;
    std::ignore = read(gate.get(), &nothing, 1);
    become_command();
  }
  set_job_mark(own_mark);
  // The command has missed what came before its start.
  drop_pending_signals();
  const Started started{getpid(), std::max(command, 0)};
  send(theirs_.get(), &started, sizeof started, MSG_NOSIGNAL);
  std::ignore = write(writer.get(), &command, sizeof command);
  if (command < 0) _exit(0);
  replace_arguments();
  Process(theirs_.get(), copies_, run_, command, std::move(gate_closer)).follow_command(keeper);
  if (is_slurms_task(run_)) stand_in_for_group(command);
  _exit(0);
}

void Relay::hear_greeting() {
  recv(ours_.get(), &started_, sizeof started_, 0);
  theirs_ = Fd();
}

void Relay::let_command_start() const {
  const Question start{};
  send(ours_.get(), &start, sizeof start, MSG_NOSIGNAL);
}

// The terminal signals the whole group, but for the hangup that it sends to a session's leader.
void Relay::pass_on(const signalfd_siginfo& signal) const {
  const auto number = static_cast<int>(signal.ssi_signo);
  const bool is_owed = signal.ssi_code <= 0 || (number == SIGHUP && getsid(0) == getpid());
  bool to_group = ask({number, static_cast<pid_t>(signal.ssi_pid), is_owed});
  // An ordinary signal is pending only once, so the relay's copy may have stood for a later one
  // too.
  while (to_group && number < SIGRTMIN) {
    const siginfo_t next = take_signal(number);
    if (next.si_signo == 0) return;
    ask({number, next.si_pid, std::cmp_not_equal(next.si_pid, signal.ssi_pid)});
  }
}

bool Relay::may_stop() const { return ask({.number = kMayStop}); }

bool Relay::ask(const Question& question) const {
  return send(ours_.get(), &question, sizeof question, MSG_NOSIGNAL) > 0 &&
         await_answer(ours_.get(), pid());
}

}  // namespace pagelend
