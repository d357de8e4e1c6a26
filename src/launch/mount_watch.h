#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "os/fd.h"

namespace pagelend {

/// Whether a mount has failed the job's read, or has died after the job used it. See os/notice.h.
class MountWatch {
 public:
  /// Throws std::system_error.
  MountWatch();

  /// Call `failure` when this is readable, and after a SIGCHLD.
  int fd() const { return events_.get(); }
  std::optional<std::string> failure();
  /// The same, before the job gets its status. It waits for the word of a mount that is cut off.
  std::optional<std::string> last_failure();
  /// All that it has open.
  std::set<int> descriptors() const;

 private:
  int watch(const Fd& file) const;

  Fd events_;
  std::pair<Fd, Fd> sockets_;
  Fd notice_;
  /// By their inodes.
  std::map<ino_t, Fd> pipes_;
  /// By the same. Each is ready once that mount's connection is cut.
  std::map<ino_t, Fd> cuts_;
};

}  // namespace pagelend
