#include "agent/lifeline.h"

#include <fcntl.h>
#include <poll.h>

#include "agent/system.h"

namespace pagelend::agent {

Lifeline::Lifeline(int socket) : socket_(socket), process_(sys(SYS_getpid)) {
  sys(SYS_fcntl, socket_, F_SETSIG, SIGKILL);
  sys(SYS_fcntl, socket_, F_SETFL, O_ASYNC);
}

bool Lifeline::arm() const {
  sys(SYS_fcntl, socket_, F_SETOWN, process_);
  pollfd closed{.fd = socket_};
  return sys(SYS_poll, &closed, 1, 0) <= 0;
}

void Lifeline::disarm() const { sys(SYS_fcntl, socket_, F_SETOWN, 0); }

}  // namespace pagelend::agent
