#include "cli/run_last_signals.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <string_view>
#include <tuple>

#include "cli/run_inheritance.h"

namespace pagelend {
namespace {

/// A node that is well sends its report far sooner.
constexpr unsigned kGraceSeconds = 2;

std::atomic<int> known_status;
std::atomic<int> unfinished_cores;

void end(int /*signal*/) {
  constexpr std::string_view kWarning =
      "pagelend: a core file of this job may still lack pages, until its page-keeper has gone\n";
  const int status = known_status;
  if (unfinished_cores > 0 || (WIFSIGNALED(status) && WCOREDUMP(status)))
    std::ignore = write(STDERR_FILENO, kWarning.data(), kWarning.size());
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

void count_unfinished_cores(int change) { unfinished_cores += change; }

void die_of(int signal) {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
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
