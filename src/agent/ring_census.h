#pragma once

namespace pagelend::agent {

/// Whether the process has opened or mapped an io_uring ring that may take IORING_OP_MADVISE. Call
/// it once the filter keeps more from being made.
bool has_unrestricted_ring();

}  // namespace pagelend::agent
