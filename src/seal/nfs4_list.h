#pragma once

namespace pagelend {

/// Whether the seal can have its file's mode without a user or group that an NFSv4 access list
/// names reading the seal but not the file. `is_public` says that the mode lets everybody read.
/// True where there are no such lists.
bool nfs4_lists_admit_no_other(int file, int seal, bool is_public);

}  // namespace pagelend
