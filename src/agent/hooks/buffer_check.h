#pragma once

#include <sys/types.h>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Whether the kernel could read the file, from `offset`, into all of the buffer. It reads one byte
/// into each mapping there, and into each page that may be a guard. False too if /proc does not
/// say.
bool is_writable_throughout(Range buffer, int fd, off_t offset);

}  // namespace pagelend::agent
