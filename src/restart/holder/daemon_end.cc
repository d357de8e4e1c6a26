#include "restart/holder/daemon_end.h"

#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "os/cores.h"
#include "os/processes.h"
#include "os/thread_names.h"

namespace pagelend::holder {
namespace {

/// A thread that is still there after this long is taken to hang.
constexpr Duration kPatience = 1s;

bool has_only_file_threads(pid_t daemon) {
  const std::vector<pid_t> threads = threads_of(daemon);
  return !threads.empty() && std::ranges::all_of(threads, [daemon](pid_t thread) {
    return thread == daemon ? stat_of_thread(thread).state == 'Z'
                            : status_line(thread, "Name:\t") == kUsersFilesThread;
  });
}

}  // namespace

bool has_exited(int handle, Duration patience) {
  pollfd exited{.fd = handle, .events = POLLIN};
  return poll(&exited, 1, static_cast<int>(patience / 1ms)) == 1;
}

// The kernel sends the signal when the parent thread exits, whatever the others do.
void await_main_threads_end(pid_t daemon, int handle, const Look& look) {
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  if (getppid() != daemon || has_exited(handle)) return;
  sigset_t death;
  sigemptyset(&death);
  sigaddset(&death, SIGUSR1);
  for (siginfo_t signal{}; signal.si_pid != daemon;) {
    const Duration pause = look();
    const timespec most{pause / 1s, pause % 1s / 1ns};
    sigtimedwait(&death, &signal, &most);
  }
}

// The last thread frees all the memory. On a busy node that is a sitter, which hardly gets to run.
bool await_last_write(pid_t daemon, int handle, Time deadline, const Look& look) {
  for (; !has_exited(handle); look()) {
    std::ranges::for_each(threads_of(daemon), end_idle_time_of);
    if (has_exited(handle, kPatience) || has_only_file_threads(daemon)) break;
    if (Time::clock::now() >= deadline) return false;
  }
  return true;
}

}  // namespace pagelend::holder
