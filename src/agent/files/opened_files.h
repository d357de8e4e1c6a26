#pragma once

// Most FUSE servers work by name. Once a file has been replaced there, only reading a descriptor
// still reaches the old one. Its status, its seal and any new descriptor of it are the new file's.
// So the agent notes each file's status as the program opens it.

#include <optional>

#include "abi/version.h"

namespace pagelend::agent {

/// `freshness` is AT_STATX_DONT_SYNC or AT_STATX_FORCE_SYNC.
bool look_at(int fd, int freshness, struct stat& status);

/// False for a file on a block device, which has a major number. musl lacks what `major` calls.
inline bool may_have_server(dev_t device) { return (device & 0xfff00U) == 0; }
uint64_t name_of(const Version& version);
/// As `fstat` shows it, or as it was last seen if its server no longer knows the file.
std::optional<Version> cached_version(int fd);
/// As `present_version`.
std::optional<Version> fresh_version(int fd);

void note_opened(int fd);
/// For what a call that duplicates `fd` has given.
int as_duplicate(int fd, int copy);
void forget_opened(int fd);

/// As on FUSE, CIFS and 9p.
bool is_served_by_name(int fd, dev_t device);
/// False if the descriptor has been replaced. A server that works by name shows the number of
/// whichever file has the name now.
bool may_be_same_file(int fd, const Version& opened, const Version& now);
/// Whether the node would find the file that the descriptor reads. It asks the server.
bool is_still_named(int fd);

}  // namespace pagelend::agent
