#pragma once

#include "files/indexes/index.h"
#include "heap/linux/blocking_pool.h"
#include "os/rights.h"

namespace pagelend::pager {

/// A process that shows the node one of its own descriptors.
struct Reader {
  Rights rights;
  /// The job's `pagelend run`, in whose view of the file systems the indexes were named.
  /// Without a job, the reader has named the file itself.
  std::optional<pid_t> runner;
};

/// Replaces a program's descriptor, which has its flags and locks, with one of the node's. It waits
/// for the file's server. False if it cannot.
bool open_anew(Fd& file, const Rights& rights);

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
    std::optional<uid_t> caller;
    /// Without one, the file has been opened for the node alone.
    std::optional<Reader> reader;
    /// It is given even without room, to one who then lets it go at once.
    bool may_overdraw = false;
    /// As in Seal::Trust.
    std::optional<Sha256> fingerprint;
  };
  /// It is an index all the same.
  static constexpr const char* kNoRoom = "the user has too many files open on this node";
  /// Without an index, `why_not` is a clause about the file, such as "it has no seal".
  using Opened = std::function<void(std::shared_ptr<Index>, const std::string& why_not)>;

  Indexes(BlockingPool& blocking, DescriptorBudget& descriptors, FileDisk& disk, SealOpener& seals)
      : blocking_(blocking), descriptors_(descriptors), disk_(disk), seals_(seals) {}

  /// Asks the file's server, on one of the user's threads, and calls `done` later. A user who has
  /// the same file open already, unchanged, gets the same index.
  void open(Request request, Opened done);
  /// Gives `use` what `ask(seal)` has found on one of the user's threads.
  template <class Ask, class Use>
  void consult(const Index& index, uid_t user, Ask ask, Use use) {
    blocking_.fetch(
        user, [&seal = index.seal(), ask] { return ask(seal); },
        [seal = index.keep_seal(), use](const auto& found) mutable { use(found); },
        BlockingPool::Place::on(index.seal().device()));
  }
  /// For a record of Index::keep. Throws std::runtime_error.
  std::shared_ptr<Index> inherit(const kept::Found<kept::File>& earlier, uid_t user);

 private:
  using Id = std::tuple<uid_t, std::optional<uid_t>, Version, Index::Content>;

  /// Null if the user may not keep its descriptors.
  std::shared_ptr<Index> share(uid_t user, std::optional<uid_t> caller,
                               std::shared_ptr<Index::Files> files, bool may_overdraw);

  BlockingPool& blocking_;
  DescriptorBudget& descriptors_;
  FileDisk& disk_;
  SealOpener& seals_;
  std::map<Id, std::weak_ptr<Index>> open_;
  uint64_t key_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
