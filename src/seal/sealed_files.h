#pragma once

#include "core/directory/directory.h"
#include "seal/checker.h"
#include "seal/opener.h"
#include "store/file_disk.h"

namespace pagelend {

/// The daemon's SealOpener. It outlives the pages that it opens.
class SealedFiles final : public SealOpener {
 public:
  /// `cluster_key` gives the key that the node sends with. Sets keep the keys that they were opened
  /// with, so a change of key disturbs no job, and costs one more cold start. Without `lend`, no
  /// file is shared.
  SealedFiles(EventLoop& loop, FileDisk& disk, Memory& memory, Directory& directory,
              SetOpener& private_sets, std::function<Key()> cluster_key, bool lend, uid_t sealer);

  Seal::Trust trust_of(uid_t user) const override;
  bool shares() const override { return lend_; }
  std::unique_ptr<SharedContent> read(const File& file, size_t shift) override;
  std::unique_ptr<PageSet> open(const Seal& seal, size_t shift,
                                std::unique_ptr<SharedContent> content) override;

 private:
  FileDisk& disk_;
  Memory& memory_;
  Directory& directory_;
  SetOpener& private_sets_;
  std::function<Key()> cluster_key_;
  bool lend_;
  uid_t sealer_;
  std::shared_ptr<Checker> checker_;
};

}  // namespace pagelend
