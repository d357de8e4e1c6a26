#include "node/service_manager.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <csignal>

#include "os/systemd.h"

namespace pagelend {
namespace {

// At a crash or the watchdog's SIGABRT, the kernel waits for every thread before it looks at the
// limit of cores. Beside a hung file server the daemon would then never end, even for SIGKILL.
void exit_at_crashes_unless_cores_are_wanted() {
  constexpr int kShellsStatusOfSignals = 128;
  if (rlimit cores{}; getrlimit(RLIMIT_CORE, &cores) != 0 || cores.rlim_cur != 0) return;
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGTRAP})
    (void)std::signal(number, [](int caught) { _exit(kShellsStatusOfSignals + caught); });
}

}  // namespace

ServiceManager::ServiceManager(Timers& timers)
    : feed_(timers, [this] {
        feed();
        feed_.start_in(feed_interval_);
      }) {
  if (!is_under_systemd()) return;
  exit_at_crashes_unless_cores_are_wanted();
  socket_ = Fd(must(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  notify_systemd(socket_.get(), "READY=1");

  const char* timeout_us = getenv("WATCHDOG_USEC");
  if (timeout_us != nullptr) feed_interval_ = std::strtoll(timeout_us, nullptr, 10) * 1us / 4;
  if (feed_interval_ > 0us) feed_.soon();
}

void ServiceManager::feed() const {
  if (feed_interval_ > 0us) notify_systemd(socket_.get(), "WATCHDOG=1");
}

}  // namespace pagelend
