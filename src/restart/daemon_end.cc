#include "restart/daemon_end.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "os/process_handle.h"
#include "os/socket_pair.h"
#include "os/systemd.h"
#include "os/thread_names.h"

namespace pagelend::holder {
namespace {

/// A thread that is still there after this long is taken to hang.
constexpr Duration kPatience = 1s;
constexpr Duration kSystemdsTime = 5s;

bool has_only_harmless_threads(pid_t daemon) {
  const std::vector<pid_t> threads = threads_of(daemon);
  return !threads.empty() && std::ranges::all_of(threads, [daemon](pid_t thread) {
    const std::string name = status_line(thread, "Name:\t");
    return thread == daemon ? stat_of_thread(thread).state == 'Z'
                            : name == kUsersFilesThread || name.starts_with(kCallingThread);
  });
}

// It is no child of ours, so that systemd sees its end. A copy of our descriptors could hang it.
ProcessHandle start_orphan() {
  const auto start = [] {
    return static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
  };
  const auto [ours, theirs] = make_socket_pair();
  const pid_t parent = start();
  pid_t orphan = -1;
  if (parent == 0) {
    orphan = start();
    orphan == 0 ? void(sleep(2 * kSystemdsTime / 1s))
                : void(send(theirs.get(), &orphan, sizeof orphan, 0));
    _exit(1);
  }
  if (parent > 0) waitpid(parent, nullptr, 0);
  recv(ours.get(), &orphan, sizeof orphan, MSG_DONTWAIT);
  return {open_process(orphan), orphan, geteuid()};
}

// systemd would start no next daemon until the last thread had gone. So another process becomes the
// unit's main one, and dies in the daemon's place.
void report_death() try {
  if (!is_under_systemd()) return;
  const Fd notifier(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  auto [receipt, sent] = make_socket_pair();
  const ProcessHandle orphan = start_orphan();
  if (orphan.fd() < 0) return;
  notify_systemd(notifier.get(), fmt::format("MAINPID={}", orphan.pid()), sent.get());
  sent = Fd();
  has_exited(receipt.get(), kSystemdsTime);
  orphan.kill();
} catch (const std::system_error&) {
  return;  // The jobs still need their holder.
}

}  // namespace

bool has_exited(int handle, Duration patience) {
  pollfd exited{.fd = handle, .events = POLLIN};
  return poll(&exited, 1, static_cast<int>(patience / 1ms)) == 1;
}

// The kernel sends the signal when the parent thread exits, whatever the others do.
void await_main_threads_end(pid_t daemon, int handle) {
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  if (getppid() != daemon || has_exited(handle)) return;
  sigset_t death;
  sigemptyset(&death);
  sigaddset(&death, SIGUSR1);
  for (siginfo_t signal{}; signal.si_pid != daemon;) sigwaitinfo(&death, &signal);
}

bool await_last_write(pid_t daemon, int handle, Time deadline) {
  while (!has_exited(handle, kPatience)) {
    if (has_only_harmless_threads(daemon)) {
      report_death();
      break;
    }
    if (Time::clock::now() >= deadline) return false;
  }
  return true;
}

}  // namespace pagelend::holder
