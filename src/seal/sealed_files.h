#pragma once

#include "core/directory/directory.h"
#include "seal/checker.h"
#include "seal/opener.h"
#include "store/file_disk.h"

namespace pagelend {

/// The daemon's SealOpener. It outlives the pages that it opens.
class SealedFiles final : public SealOpener {
 public:
  /// As in the node's Config.
  struct Settings {
    std::filesystem::path key_file;
    bool lend = true;
    uid_t sealer = 0;
    IndexFolders indexes;
    std::vector<std::string> file_servers;
  };

  /// Throws if the key file cannot be read.
  SealedFiles(EventLoop& loop, FileDisk& disk, Memory& memory, Directory& directory,
              SetOpener& private_sets, const Settings& settings);

  /// As from `load_indexes_key`. Sets keep the keys that they were opened with.
  void set_key(const Key& key) { key_number_ += std::exchange(key_, key) != key ? 1 : 0; }

  Seal::Trust trust_of(uid_t user) const override;
  bool shares() const override { return lend_; }
  uint64_t key_number() const override { return key_number_; }
  std::unique_ptr<SharedContent> read(const File& file, size_t shift) override;
  std::unique_ptr<PageSet> open(const Seal& seal, size_t shift,
                                std::unique_ptr<SharedContent> content) override;

 private:
  FileDisk& disk_;
  Memory& memory_;
  Directory& directory_;
  SetOpener& private_sets_;
  Key key_;
  uint64_t key_number_ = 0;
  bool lend_;
  uid_t sealer_;
  IndexFolders folders_;
  std::vector<std::string> servers_;
  std::shared_ptr<Checker> checker_;
};

}  // namespace pagelend
