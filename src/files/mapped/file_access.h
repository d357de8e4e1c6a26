#pragma once

#include "core/base/lifetime.h"
#include "files/indexes/indexes.h"
#include "files/mapped/offered_file.h"
#include "heap/linux/blocking_calls.h"
#include "store/file_disk.h"

namespace pagelend::pager {

/// Gets the file ready, or sets its `why_not`. It is called later, even if the job has gone.
using Prepared = std::function<void(const std::shared_ptr<OfferedFile>&)>;

/// The job's own descriptors of a file, and of its seal if it has found one.
struct Offer {
  Fd file;
  Fd seal;
  /// As an index.
  bool is_named = false;
  std::optional<Reader> reader;
  /// As in Seal::Trust.
  std::optional<Sha256> fingerprint;
};

/// What the seal and the hints of a shared file take, at most.
inline size_t shared_table_bytes(uint64_t file_bytes) {
  return file_bytes / kPageBytes / kRunPages * 48;
}

/// Opens the files that one job shows to the node, with its user's rights and within that user's
/// share of threads and descriptors.
class FileAccess {
 public:
  FileAccess(BlockingCalls blocking, DescriptorBudget& descriptors, FileDisk& disk,
             Indexes& indexes, Allowance& allowance)
      : blocking_(blocking),
        descriptors_(descriptors),
        disk_(disk),
        indexes_(indexes),
        allowance_(allowance) {}

  uid_t user() const { return blocking_.user(); }
  /// This comes first, and is all that a file needs which stays the kernel's.
  void examine(Offer offer, Prepared done);
  /// The same for one that has been examined and closed, unless its name now leads elsewhere.
  void find_again(const OfferedFile& closed, Prepared done);
  /// Gives null and sets `why_unsealed` unless it is an index. `done` is called as Prepared is.
  /// This fills in the request's descriptors and user.
  void open_index(const std::shared_ptr<OfferedFile>& file, Indexes::Request request,
                  std::function<void(std::shared_ptr<Index>)> done);
  /// When the last copy of the pointer that this gives has gone, the file is closed and emptied.
  /// Then `closed` is called.
  std::shared_ptr<OfferedFile> close_after_use(const std::shared_ptr<OfferedFile>& file,
                                               std::function<void()> closed);

  /// Takes over an earlier daemon's, and waits for no server. Throws std::runtime_error.
  std::shared_ptr<Index> inherit_index(const kept::Found<kept::File>& earlier) {
    return indexes_.inherit(earlier, user());
  }

  /// False if the user is over their share of descriptors, with those of this index.
  bool may_keep(const Index& index) {
    return descriptors_.take_for_file(user(), 0, index.bytes()) != nullptr;
  }
  Allowance& allowance() { return allowance_; }
  Indexes& indexes() { return indexes_; }
  FileDisk& disk() { return disk_; }

 private:
  void prepare(const std::shared_ptr<OfferedFile>& file, std::function<void(OfferedFile&)> step,
               Prepared done);

  BlockingCalls blocking_;
  DescriptorBudget& descriptors_;
  FileDisk& disk_;
  Indexes& indexes_;
  Allowance& allowance_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
