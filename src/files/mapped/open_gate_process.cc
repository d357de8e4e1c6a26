#include "files/mapped/open_gate_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/prctl.h>

#include <csignal>

#include "heap/linux/datagrams.h"
#include "os/processes.h"
#include "os/thread_names.h"
#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

/// The kernel kills the process if its loop has stood still for so long.
constexpr itimerspec kMaxStall{.it_value = {.tv_sec = 3}};
constexpr int kPulseMilliseconds = 1000;

void allow(int file) {
  const fanotify_response response{.fd = file, .response = FAN_ALLOW};
  std::ignore = write(kOpenGateGroup, &response, sizeof response);
}

void hear_open() {
  fanotify_event_metadata event{};
  if (read(kOpenGateGroup, &event, sizeof event) != sizeof event || event.fd < 0) return;
  allow(Fd(event.fd).get());
}

/// Negative if the daemon has gone without sending one.
int receive_group() {
  const std::optional<Parcel> parcel = receive_parcel(kOpenGateLink);
  if (parcel && dup2(parcel->fd.get(), kOpenGateGroup) < 0) _exit(1);
  return parcel ? kOpenGateGroup : -1;
}

}  // namespace

void run_open_gate() {
  setsid();
  prctl(PR_SET_NAME, kOpenGateName);
  close_range(STDERR_FILENO, ~0U, 0);
  ask_for_short_time_slices();

  sigevent death{};
  death.sigev_notify = SIGEV_SIGNAL;
  death.sigev_signo = SIGKILL;
  timer_t stall{};
  if (timer_create(CLOCK_MONOTONIC, &death, &stall) != 0) _exit(1);
  timer_settime(stall, 0, &kMaxStall, nullptr);
  if (dup2(STDOUT_FILENO, kOpenGateLink) < 0) _exit(1);

  std::array<pollfd, 2> ready{{{STDIN_FILENO, POLLIN}, {kOpenGateLink, POLLIN}}};
  while (ready[0].fd >= 0) {
    timer_settime(stall, 0, &kMaxStall, nullptr);
    poll(ready.data(), ready.size(), kPulseMilliseconds);
    if (ready[0].revents != 0) ready[0].fd = -1;
    if (ready[1].revents == 0) continue;
    ready[1].fd == kOpenGateGroup ? hear_open() : void(ready[1].fd = receive_group());
  }
  _exit(0);
}

}  // namespace pagelend::pager
