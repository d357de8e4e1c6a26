#pragma once

#include <sys/types.h>

#include <filesystem>

namespace pagelend {

/// Which of `readers`, the file's rights of its group and of others, the seal can have without
/// getting a reader whom an access list on an NFS server keeps from the file. All of them where
/// there are no such lists.
mode_t readers_within_nfs_lists(int file, int seal, mode_t readers);

/// Whether an NFSv4 access list may keep anybody from reading that file, or listing that folder.
bool nfs4_list_shuts_anybody_out(const std::filesystem::path& path, bool is_folder);

}  // namespace pagelend
