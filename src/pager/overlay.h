#pragma once

namespace pagelend::pager {

/// On overlayfs a mapping holds only the file of a layer, so a writer that has closed its
/// descriptor is unknown to a lease. This looks for one in every process, and is true if there is
/// one or it cannot tell. `file` is leased, so that no new writer can come unnoticed. Always false
/// on other file systems. It blocks, and throws std::system_error.
bool may_have_hidden_writer(int file);

/// False in a PID namespace, where that search misses the processes outside.
bool sees_every_process();

}  // namespace pagelend::pager
