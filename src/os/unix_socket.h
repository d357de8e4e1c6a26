#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <filesystem>

#include "os/fd.h"

namespace pagelend {

// These throw std::system_error. The descriptors are non-blocking and closed on exec.

/// Listens at `path`, in place of any socket that an earlier daemon left there.
Fd listen_unix(const std::filesystem::path& path, mode_t mode, int type = SOCK_STREAM);

Fd connect_unix(const std::filesystem::path& path, int type = SOCK_STREAM);

/// The process, user and group at the other end, as the kernel vouches for them.
ucred peer_of(int socket);

}  // namespace pagelend
