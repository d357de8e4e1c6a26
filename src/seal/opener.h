#pragma once

#include "core/directory/shared_set.h"
#include "seal/seal.h"
#include "store/unsealed_file.h"

namespace pagelend {

/// Gives a sealed file's pages, which all nodes that read the same content share. Core's thread
/// only.
class SealOpener {
 public:
  virtual ~SealOpener() = default;

  struct File {
    std::shared_ptr<const Seal> seal;
    std::shared_ptr<DiskFile> content;
    /// Decides whether the file is still read where its seal turns out to be damaged.
    UnsealedFile::IsUnchanged is_unchanged;
  };

  /// Whose seals count for this user on this node.
  virtual Seal::Trust trust_of(uid_t user) const = 0;
  /// If not, the pages that it opens are read from the disk each time.
  virtual bool shares() const = 0;
  /// It changes with the key under which `open` shares pages.
  virtual uint64_t key_number() const = 0;

  /// Page i starts at byte `shift` + i × the page size, and is zeros past the end of the file. A
  /// page is the sealed one, or damaged. `shift` is less than a page, and than the file's size.
  virtual std::unique_ptr<SharedContent> read(const File& file, size_t shift) = 0;
  /// Shares those pages. `content` gives them where no other node has them.
  virtual std::unique_ptr<PageSet> open(const Seal& seal, size_t shift,
                                        std::unique_ptr<SharedContent> content) = 0;
};

}  // namespace pagelend
