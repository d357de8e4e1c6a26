#pragma once

// A change of size breaks no lease if it comes through nfsd, or through an overlay above the file.
// So a leased file can be cut and grown to its old size. That cannot put any byte but zeros there,
// which sets it apart from `touch`.

#include <cstdint>

namespace pagelend::pager {

/// Looks for the last byte that is not zero. Its end is kept as the descriptor's position, which
/// daemons and holders share and no read uses.
void note_last_data(int file, uint64_t bytes);
/// Whether that byte has gone. It is read only if the file no longer has that ctime. If it lay
/// before too many written zeros to be found, any later mtime counts as a cut.
bool has_been_cut(int file, int64_t ctime_ns);

}  // namespace pagelend::pager
