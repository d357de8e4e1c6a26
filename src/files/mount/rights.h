#pragma once

#include <linux/fuse.h>

#include <string>

namespace pagelend::mount {

/// The user, groups and capabilities of a request's thread, as text.
std::string rights_of(const fuse_in_header& request);

/// While it lasts, this thread has those rights to files. So the source's own file system judges
/// the caller, by whatever access lists it has.
class AsCaller {
 public:
  /// Throws std::system_error.
  explicit AsCaller(std::string_view rights);
  AsCaller(const AsCaller&) = delete;
  AsCaller& operator=(const AsCaller&) = delete;
  ~AsCaller();
};

}  // namespace pagelend::mount
