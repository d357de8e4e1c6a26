#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <string>

#include "os/fd.h"

namespace pagelend {

/// What the file system of an open file can be trusted to tell. One that is not known is trusted
/// with nothing.
class FileSystem {
 public:
  /// It may wait for a server. Throws std::system_error.
  explicit FileSystem(int file);

  /// Whether a file lease hears of every writer. Some file servers grant one that sees only this
  /// machine, NFS loses its own in a partition, and on overlayfs it misses a writable mapping.
  bool shows_every_writer() const;
  /// Whether it is known to give a file a new ctime, by this machine's clock, before any change.
  bool has_true_ctime() const;
  /// Whether it is known to keep a ctime that no user can set. An image has what its maker chose.
  bool keeps_ctime() const;
  /// Writing to such a file through a mapping can leave its ctime as it was, so it is never sealed.
  bool is_in_memory() const;
  bool is_file_server() const;
  /// FUSE, for one. Its ctime may be made up, and may not wait for what a mapping has written.
  bool is_unknown() const { return !shows_every_writer() && !is_file_server(); }
  /// An overlay hides mappings from a file lease and may have a layer in memory, so nothing on it
  /// is sealed. Any user can mount one, without nosuid, whose layers claim anything.
  bool is_overlay() const;
  /// Whether a file that claims to be root's is. Whatever a user may mount, such as a disk image or
  /// FUSE, is mounted nosuid, since it can claim anything. So is a server that autofs mounts under
  /// /net.
  bool has_true_owners() const { return !is_nosuid_; }

 private:
  uint32_t type_;
  bool is_nosuid_;
};

/// The path by which an open file can be opened anew.
std::string name_in_proc(int file);

/// A descriptor that only names the regular file at that path, or none. A link on the way could
/// lead through /proc to file systems that a user has mounted for themselves, so none is followed.
Fd find_regular_file(const std::filesystem::path& path, struct stat& status, int root = AT_FDCWD);

/// A client's cache can have old pages of a file under its new times. False unless the descriptor,
/// which must be no program's, now reads from the file's server.
bool read_past_cache(int file);

/// Like fstat, but it asks the file's server, whatever this machine has cached. Throws
/// std::system_error.
struct stat fresh_status(int file);

/// The same, once the server has all that this machine has written through mappings.
struct stat settled_status(int file);

/// Whether the file's ctime has moved on without its mtime. A seal's has, unless the file system
/// has no true one and shows the mtime or the time of birth in its place, as sshfs and FAT do.
bool shows_own_ctime(const struct stat& status);

}  // namespace pagelend
