#pragma once

#include <sys/types.h>

#include <cstdio>

namespace pagelend::agent {

/// Replaces libc's _IO_file_read, through which stdio reads. `read` and `pread` are preloaded as
/// symbols instead, so that libc's own stay cancellation points.
ssize_t on_stdio_read(FILE* stream, void* buffer, ssize_t bytes);
/// The same for _IO_file_close, which also ends the streams of a library that passes our symbols
/// by.
int on_stdio_close(FILE* stream);

}  // namespace pagelend::agent
