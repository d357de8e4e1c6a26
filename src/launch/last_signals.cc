#include "launch/last_signals.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "launch/inheritance.h"

namespace pagelend {
namespace {

/// A node that is well sends its report far sooner.
constexpr unsigned kGraceSeconds = 2;

std::atomic<int> known_status;
std::atomic<bool> is_cut_short;

void end(int /*signal*/) {
  if (!is_cut_short.exchange(true)) return void(alarm(kGraceSeconds));
  const int status = known_status;
  if (WIFSIGNALED(status)) die_of(WTERMSIG(status));
  _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
}

void hurry(int /*signal*/) {
  static std::atomic<bool> hurried;
  if (!hurried.exchange(true)) alarm(kGraceSeconds);
}

void handle(int signal, void (*handler)(int)) {
  struct sigaction action = {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART | SA_NODEFER;
  sigaction(signal, &action, nullptr);
}

}  // namespace

bool is_wait_cut_short() { return is_cut_short; }

void die_of(int signal) {
  // A limit of 0 would not keep a core from going to a program.
  prctl(PR_SET_DUMPABLE, 0);
  (void)std::signal(signal, SIG_DFL);
  (void)raise(signal);
}

void keep_status_through_signals(int wait_status) {
  known_status = wait_status;
  handle(SIGALRM, end);
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU}) {
    struct sigaction inherited = {};
    sigaction(signal, nullptr, &inherited);
    if (inherited.sa_handler != SIG_IGN) handle(signal, hurry);
  }
  // What the command has dealt with must not hit us now.
  drop_pending_signals();
  const sigset_t all = all_signals();
  sigprocmask(SIG_UNBLOCK, &all, nullptr);
}

}  // namespace pagelend
