#pragma once

#include <sys/socket.h>

#include "agent/protocol.h"

namespace pagelend::holder {

/// Call it before giving up a job that has waited for a daemon. If its keeper has said by now that
/// the command has exited, that was none of our doing. It gets an empty report, and the command's
/// own status stands.
inline void release_if_finished(int keeper) {
  job::Message message;
  const auto next_is = [&](job::Kind kind) {
    return recv(keeper, &message, sizeof message, MSG_DONTWAIT) == sizeof message &&
           message.kind == kind;
  };
  // A small program may have run without the daemon having read the message before.
  if (!next_is(job::Kind::finish) &&
      (message.kind != job::Kind::set_lines || !next_is(job::Kind::finish))) {
    return;
  }
  const job::Message report{.kind = job::Kind::report};
  send(keeper, &report, sizeof report, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace pagelend::holder
