#pragma once

#include <sys/socket.h>

#include <tuple>

#include "os/fd.h"

namespace pagelend {

/// Both ends are closed on exec. Throws std::system_error.
inline std::pair<Fd, Fd> make_socket_pair(int type = SOCK_SEQPACKET) {
  int ends[2] = {};
  must(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends), "socketpair");
  return {Fd(ends[0]), Fd(ends[1])};
}

}  // namespace pagelend
