#pragma once

#include <optional>

#include "seal/format.h"

namespace pagelend {

/// Unlike an inode's number, a handle is not given to a later file. Empty if it has none.
std::string handle_of(int file);

/// Stands for the fingerprint of a file that has no seal. Two nodes, or two openings, get the same
/// only for one file that has not changed. There is none if its file system cannot show that. It
/// waits for the file's server, and throws std::system_error.
std::optional<Sha256> fingerprint_of_identity(int file, const struct stat& status,
                                              const std::filesystem::path& path);

/// What the file system on that device was mounted from, by the text of /proc/self/mountinfo. Of
/// NFS it is only the server, whose handles tell its exports apart. Empty if it is not listed.
std::string source_of_mount(const std::string& mountinfo, dev_t device);

/// Whether that device was mounted from one of `servers`, or from one that /etc/fstab names.
bool is_sites_server(dev_t device, std::vector<std::string> servers);

}  // namespace pagelend
