#pragma once

#include <sys/types.h>

#include <cstdio>

namespace pagelend::agent {

/// Replaces libc's _IO_file_read, through which stdio reads. `read` and `pread` are preloaded as
/// symbols instead, so that libc's own stay cancellation points.
ssize_t on_stdio_read(FILE* stream, void* buffer, ssize_t bytes);

/// Whether job::kImportersVariable has this program's name. The node has the last word.
bool is_named_importer(char** environment);

/// That was so when it started, and no other process has come to share its descriptors or its
/// memory.
extern constinit bool imports_files;  // NOLINT(*-dynamic-static-initializers)

}  // namespace pagelend::agent
