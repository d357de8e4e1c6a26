#pragma once

#include "files/mount/inodes.h"

namespace pagelend::mount {

/// A folder that a program is listing. A source's offsets may mean something only to the opening
/// that gave them, so it keeps one. Any thread may use it, with its opener's rights. Members throw
/// std::system_error.
class OpenFolder {
 public:
  /// `version` is from when the program opened it, which may have been under an earlier server.
  OpenFolder(const Found& found, const Version& version);

  /// The entries from that offset on, as the kernel wants them, in at most `room` bytes.
  std::string list(uint64_t offset, size_t room, Inodes& inodes);

 private:
  std::vector<char> read_from(uint64_t offset, size_t room) const;

  Fd folder_;
  Version version_;
  std::mutex mutex_;
  bool has_begun_ = false;
};

/// Seals are hidden, or a job would have its node read an index through that same node.
bool is_shown(std::string_view name, mode_t mode);

}  // namespace pagelend::mount
