#pragma once

namespace pagelend::agent {

/// Whether the process has opened or mapped an io_uring ring that may take IORING_OP_MADVISE. Call
/// it once the filter keeps more from being made.
bool has_unrestricted_ring();

/// Whether this descriptor of the calling thread is such a ring.
bool is_unrestricted_ring(int fd);

}  // namespace pagelend::agent
