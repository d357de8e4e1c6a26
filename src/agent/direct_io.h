#pragma once

// A device that reads into a page bypasses its write protection. Where the kernel cannot move
// pages, eviction misses a read that ends at the last moment, unless the file system then marks the
// page as written, and not all do. There the program's files lose O_DIRECT, which changes no byte
// that it reads or writes.

namespace pagelend::agent {

/// The flags of open or F_SETFL, as they may be passed to the kernel.
long safe_file_flags(long flags);

/// Does the same to the descriptors that the program has inherited.
void make_inherited_files_safe();

}  // namespace pagelend::agent
