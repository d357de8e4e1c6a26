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
              std::function<Key()> cluster_key, bool lend);

  uint64_t max_file_bytes() const override;
  std::unique_ptr<PageSet> open(std::shared_ptr<const Seal> seal, std::shared_ptr<DiskFile> file,
                                size_t shift) override;

 private:
  FileDisk& disk_;
  Memory& memory_;
  Directory& directory_;
  std::function<Key()> cluster_key_;
  bool lend_;
  std::shared_ptr<Checker> checker_;
};

}  // namespace pagelend
