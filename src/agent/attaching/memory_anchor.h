#pragma once

// When a userfaultfd closes, its missing pages read as zeros, and a child that has no agent holds
// none open. So the node parks all of a job's userfaultfds in a socket, and the agent puts that in
// the file table of an io_uring ring, which it maps. Every child inherits the mapping.

namespace pagelend::agent {

/// Keeps the file open until this memory and every copy of it are dead. False without io_uring.
bool anchor_to_memory(int file);

}  // namespace pagelend::agent
