#pragma once

#include "core/owner/page_set.h"
#include "seal/seal.h"
#include "store/disk.h"

namespace pagelend {

/// Gives a sealed file's pages, which all nodes that read the same content share. Core's thread
/// only.
class SealOpener {
 public:
  virtual ~SealOpener() = default;

  /// The largest file that the node shares. Zero if it shares none.
  virtual uint64_t max_file_bytes() const = 0;

  /// Page i starts at byte `shift` + i × the page size, and is zeros past the end of the file. The
  /// set never wants the bytes of an evicted page. The caller has made sure that nobody writes the
  /// file until it is destroyed. `shift` is less than a page, and than the file's size.
  virtual std::unique_ptr<PageSet> open(std::shared_ptr<const Seal> seal,
                                        std::shared_ptr<DiskFile> file, size_t shift) = 0;
};

}  // namespace pagelend
