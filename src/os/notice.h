#pragma once

// How a mount has a job ended. It needs no daemon, so it also reaches a job that is paged by kernel
// swap, or whose daemon is away. Each keeper has a file in memory. Root writes the reason there,
// and wakes the keeper with SIGCHLD.
//
// A mount that has been killed can write nothing. So when a job uses it, it sends the keeper the
// reading end of a pipe that all its processes hold. With it goes an epoll descriptor, which is
// ready from the moment that the kernel cuts the connection, and gives no access to that.

#include <sys/types.h>

namespace pagelend {

inline constexpr const char* kKeeperName = "page-keeper";
/// Of that file, for `memfd_create`. The keeper's number for the socket that takes pipes follows.
inline constexpr const char* kNoticeName = "pagelend-notice-";
/// A mount gives its pipe this mode before it leaves, if it has been unmounted.
inline constexpr mode_t kUnmountedMode = 0;

}  // namespace pagelend
