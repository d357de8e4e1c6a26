#include "node/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

namespace pagelend {

ServiceManager::ServiceManager(Timers& timers)
    : feed_(timers, [this] {
        feed();
        feed_.start_in(feed_interval_);
      }) {
  const char* name = getenv("NOTIFY_SOCKET");
  if (name == nullptr) return;
  socket_name_ = name;
  if (socket_name_.starts_with('@')) socket_name_.front() = '\0';
  socket_ = Fd(must(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  notify("READY=1");

  const char* timeout_us = getenv("WATCHDOG_USEC");
  if (timeout_us != nullptr) feed_interval_ = std::strtoll(timeout_us, nullptr, 10) * 1us / 4;
  if (feed_interval_ > 0us) feed_.soon();
}

void ServiceManager::feed() const {
  if (feed_interval_ > 0us) notify("WATCHDOG=1");
}

void ServiceManager::notify(std::string_view state) const {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = socket_name_.copy(address.sun_path, sizeof address.sun_path);
  sendto(socket_.get(), state.data(), state.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace pagelend
