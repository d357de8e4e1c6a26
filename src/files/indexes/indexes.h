#pragma once

#include "files/indexes/index.h"
#include "heap/linux/blocking_pool.h"

namespace pagelend::pager {

/// Decides which files are indexes, and opens them. One for a node, which outlives its indexes.
class Indexes {
 public:
  struct Request {
    /// The user's own descriptors of the file, open for reading, and perhaps of its seal.
    Fd file;
    Fd seal;
    uid_t user = 0;
    /// As in Seal::Trust.
    bool is_named = false;
  };
  /// Without an index, `why_not` is a clause about the file, such as "it has no seal".
  using Opened = std::function<void(std::shared_ptr<Index>, const std::string& why_not)>;

  Indexes(BlockingPool& blocking, DescriptorBudget& descriptors, FileDisk& disk, SealOpener& seals)
      : blocking_(blocking), descriptors_(descriptors), disk_(disk), seals_(seals) {}

  /// Asks the file's server, on one of the user's threads, and calls `done` later. A user who has
  /// the same file open already, unchanged, gets the same index.
  void open(Request request, Opened done);
  /// For a record of Index::keep. Throws std::runtime_error.
  std::shared_ptr<Index> inherit(const kept::Found<kept::File>& earlier, uid_t user);

 private:
  using Id = std::tuple<uid_t, dev_t, FileIdentity, Index::Content>;

  /// Null if the user may not keep its descriptors.
  std::shared_ptr<Index> share(uid_t user, std::shared_ptr<Index::Files> files, bool is_inherited);

  BlockingPool& blocking_;
  DescriptorBudget& descriptors_;
  FileDisk& disk_;
  SealOpener& seals_;
  std::map<Id, std::weak_ptr<Index>> open_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
