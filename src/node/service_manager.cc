#include "node/service_manager.h"

#include <sys/socket.h>

#include "os/systemd.h"

namespace pagelend {

ServiceManager::ServiceManager(Timers& timers)
    : feed_(timers, [this] {
        feed();
        feed_.start_in(feed_interval_);
      }) {
  if (!is_under_systemd()) return;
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
