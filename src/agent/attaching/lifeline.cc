#include "agent/attaching/lifeline.h"

#include <fcntl.h>
#include <poll.h>

#include "agent/base/system.h"

namespace pagelend::agent {

Lifeline::Lifeline(int socket) : socket_(socket), thread_(sys(SYS_gettid)) {
  sys(SYS_fcntl, socket_, F_SETSIG, SIGKILL);
  sys(SYS_fcntl, socket_, F_SETFL, O_ASYNC);
}

// A signal to a thread that has gone does nothing, so none can hit the program that follows an
// exec.
bool Lifeline::arm() const {
  const f_owner_ex owner{F_OWNER_TID, static_cast<pid_t>(thread_)};
  sys(SYS_fcntl, socket_, F_SETOWN_EX, &owner);
  pollfd closed{.fd = socket_};
  return sys(SYS_poll, &closed, 1, 0) <= 0;
}

void Lifeline::disarm() const { sys(SYS_fcntl, socket_, F_SETOWN, 0); }

}  // namespace pagelend::agent
