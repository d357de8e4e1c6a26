#pragma once

#include <linux/fuse.h>

#include <string>

#include "os/rights.h"

namespace pagelend::mount {

/// Those of a request's thread.
Rights rights_of(const fuse_in_header& request);
/// For a record.
std::string text_of(const Rights& rights);
Rights rights_from(std::string_view text);

/// While it lasts, this thread has those rights to files. So the source's own file system judges
/// the caller, by whatever access lists it has. A thread has one at a time.
class AsCaller {
 public:
  /// Throws std::system_error.
  explicit AsCaller(const Rights& rights);

 private:
  AsUser as_user_;
};

template <class Action>
auto as_caller(const Rights& rights, Action action) {
  const AsCaller caller(rights);
  return action();
}

/// Whether the caller, whose rights this thread has, may run that regular file.
bool may_execute(int file, const Rights& caller);

}  // namespace pagelend::mount
