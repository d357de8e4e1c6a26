#pragma once

// These throw std::system_error. Both descriptors are closed on exec.

#include <fcntl.h>
#include <sys/socket.h>

#include <tuple>

#include "os/fd.h"

namespace pagelend {

inline std::pair<Fd, Fd> make_socket_pair(int type = SOCK_SEQPACKET) {
  int ends[2] = {};
  must(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends), "socketpair");
  return {Fd(ends[0]), Fd(ends[1])};
}

/// The first is for reading.
inline std::pair<Fd, Fd> make_pipe() {
  int ends[2] = {};
  must(pipe2(ends, O_CLOEXEC), "pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

}  // namespace pagelend
