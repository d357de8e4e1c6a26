#pragma once

#include "seal/version.h"

namespace pagelend {

/// Tells whether a file that has no seal still has the content that it had. It keeps no writer
/// waiting. Any thread may use it.
class ChangeWatch {
 public:
  /// Returns once any further change is sure to show. It waits for the file's server, and throws an
  /// exception whose message is a clause about the file.
  ChangeWatch(int file, const Version& version, std::chrono::nanoseconds seen_for = {});
  /// For a file that an earlier daemon has watched. A new ctime then counts as a change.
  explicit ChangeWatch(const Version& version) : version_(version) {}
  ChangeWatch(const ChangeWatch&) = delete;
  ChangeWatch& operator=(const ChangeWatch&) = delete;
  ~ChangeWatch();

  /// If so, all that has been read so far is that content. It asks the file's server.
  bool is_unchanged(int file) const;

 private:
  Version version_;
  /// On a local file system, a watch tells a write from a new name or mode, as the ctime does not.
  int watch_ = -1;
  uint64_t writes_before_ = 0;
};

}  // namespace pagelend
