#pragma once

namespace pagelend::agent {

/// Takes and gives the result of a system call that has opened `path`.
long after_open(long fd, const char* path);

}  // namespace pagelend::agent
