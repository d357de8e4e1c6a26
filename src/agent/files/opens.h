#pragma once

#include <sys/types.h>

namespace pagelend::agent {

/// Takes and gives the result of a system call that has opened `path`.
long after_open(long fd, const char* path);

/// It replaces libc's code, since a library may have a function of its own by that name.
long on_truncate(const char* path, off_t bytes);

}  // namespace pagelend::agent
