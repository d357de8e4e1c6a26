#pragma once

// A change of size breaks no lease if it comes through nfsd, or through an overlay above the file.
// So a leased file can be cut and grown to its old size. That cannot put any byte but zeros there,
// which sets it apart from `touch`.

#include <cstdint>

namespace pagelend::pager {

/// Looks for the last byte that is not zero. Its end is kept as the descriptor's position, which
/// daemons and holders share and no read uses. False if a read fails, or if it has given up because
/// a writer waits for the lease of `leased`.
bool note_last_data(int file, uint64_t bytes, int leased);
/// Whether that byte has gone. It is read only if the file no longer has that ctime. Where release
/// 0.4.0 has given up the search, any later mtime counts as a cut.
bool has_been_cut(int file, int64_t ctime_ns);

}  // namespace pagelend::pager
