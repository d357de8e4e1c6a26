#pragma once

#include <sys/types.h>

#include <string>

#include "core/owner/page_set.h"

namespace pagelend {

/// Gives a sealed file's pages, which all nodes that read the same content share.
class SealOpener {
 public:
  struct Opened {
    /// Page i starts at byte `shift` + i × the page size, and is zeros past the end of the file. It
    /// never wants the bytes of an evicted page. Null if the file cannot be shared.
    std::unique_ptr<PageSet> pages;
    /// If so, why, for the job's report: "it has no seal", "it has changed since it was sealed".
    std::string why_not;
  };

  virtual ~SealOpener() = default;

  /// `file` is a descriptor, open for reading, that `user` has shown. The caller keeps it, and has
  /// made sure that nobody writes the file until the pages are destroyed. `shift` is less than a
  /// page. Core's thread only. Never throws.
  virtual Opened open(int file, uid_t user, size_t shift) = 0;
};

}  // namespace pagelend
