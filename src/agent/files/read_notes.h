#pragma once

#include <sys/types.h>

namespace pagelend::agent {

/// Tells the node where a read is about to go, if it is long or continues many others. A negative
/// offset stands for the file's position. A wrong note costs only the sharing of an index.
void note_read(int fd, const void* data, size_t bytes, off_t offset);

/// The node must not open a file on which the program is about to take a file lease.
void before_lease();

}  // namespace pagelend::agent
