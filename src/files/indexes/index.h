#pragma once

#include "core/kept/estate.h"
#include "core/kept/record.h"
#include "heap/limits/descriptors.h"
#include "seal/opener.h"
#include "store/file_disk.h"

namespace pagelend::pager {

/// An open index: a file that somebody has sealed, or has named as one. It gives the content that
/// the file had when it was opened, or damaged pages, whatever happens to the file. It has no
/// file lease. The loop's thread only, and no member waits for the file's server.
class Index {
 public:
  /// Equal for indexes that have the same bytes and may share a resident copy.
  using Content = std::pair<Sha256, uid_t>;
  /// Closing these may wait for the file's server.
  struct Files {
    static size_t descriptors() { return 2; }
    const Fd& any() const { return content; }
    Fd content;
    std::optional<Seal> seal;
  };

  Index(SealOpener& seals, FileDisk& disk, std::shared_ptr<Files> files,
        DescriptorBudget::Ticket ticket);

  const Seal& seal() const { return files_->seal.value(); }
  /// The same, which may outlive the index.
  std::shared_ptr<const Seal> keep_seal() const { return {files_, &seal()}; }
  Content content() const { return {seal().fingerprint(), seal().maker()}; }
  uint64_t bytes() const { return seal().file_bytes(); }
  std::string name() const { return seal().file_path(); }

  /// The cluster's one copy. The last page ends in zeros. An eviction need not be told.
  PageSet& pages();
  /// The same, or null on a node that does not lend.
  SharedSet* shared() { return dynamic_cast<SharedSet*>(&pages()); }
  /// Reads the file itself, checked, as SealOpener::read does. It may outlive the index.
  std::unique_ptr<SharedContent> read(size_t shift = 0) const;

  /// For Indexes::inherit. The record goes before the index does.
  kept::Record<kept::File> keep(kept::Id owner) const;

 private:
  SealOpener& seals_;
  FileDisk& disk_;
  std::shared_ptr<Files> files_;
  DescriptorBudget::Ticket ticket_;
  std::unique_ptr<PageSet> pages_;
};

}  // namespace pagelend::pager
