#pragma once

#include <sys/socket.h>

#include "agent/protocol.h"

namespace pagelend::holder {

/// Call it before giving up a job that has waited for a daemon. If its keeper has said by now that
/// the command has exited, that was none of our doing. It gets an empty report, and the command's
/// own status stands.
inline void release_if_finished(int keeper) {
  job::Message message;
  if (recv(keeper, &message, sizeof message, MSG_PEEK | MSG_DONTWAIT) != sizeof message ||
      message.kind != job::Kind::finish) {
    return;
  }
  const job::Message report{.kind = job::Kind::report};
  send(keeper, &report, sizeof report, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace pagelend::holder
