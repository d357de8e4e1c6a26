#pragma once

namespace pagelend::agent {

/// Whether the process has inherited an io_uring ring that may take IORING_OP_MADVISE. Only its
/// descriptor can have outlasted the exec.
bool has_unrestricted_ring();

/// Whether this descriptor of the calling thread is such a ring.
bool is_unrestricted_ring(int fd);

}  // namespace pagelend::agent
