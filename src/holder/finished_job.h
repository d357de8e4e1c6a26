#pragma once

#include <sys/socket.h>

#include "agent/protocol.h"

namespace pagelend::holder {

/// Call it before giving up a job that has waited for a daemon. If its keeper has said by now that
/// the command has exited, that was none of our doing. It gets an empty report, and the command's
/// own status stands.
inline void release_if_finished(int keeper) {
  /// A keeper sends only a few, but its user could send any number.
  constexpr int kMaxMessages = 1024;
  bool has_finished = false;
  job::Message message;
  // One that is left unread would reset the connection, and hide the report.
  for (int left = kMaxMessages;
       left > 0 && recv(keeper, &message, sizeof message, MSG_DONTWAIT) == sizeof message; --left) {
    has_finished |= message.kind == job::Kind::finish;
  }
  if (!has_finished) return;
  const job::Message report{.kind = job::Kind::report};
  send(keeper, &report, sizeof report, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace pagelend::holder
