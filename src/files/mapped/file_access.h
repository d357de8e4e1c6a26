#pragma once

#include "core/base/lifetime.h"
#include "files/mapped/file_leases.h"
#include "files/mapped/kept_file.h"
#include "files/mapped/offered_file.h"
#include "heap/linux/blocking_calls.h"
#include "seal/opener.h"
#include "store/file_disk.h"

namespace pagelend::pager {

/// Gets the file ready, or sets its `why_not`. It is called later, even if the job has gone.
using Prepared = std::function<void(const std::shared_ptr<OfferedFile>&)>;

/// The job's own descriptors of a file, and of its seal if it has found one.
struct Offer {
  Fd file;
  Fd seal;
};

/// What the seal and the hints of a shared file take, at most.
inline size_t shared_table_bytes(uint64_t file_bytes) {
  return file_bytes / kPageBytes / kRunPages * 48;
}

/// Opens the files that one job shows to the node, with its user's rights and within that user's
/// share of threads and descriptors.
class FileAccess {
 public:
  FileAccess(BlockingCalls blocking, DescriptorBudget& descriptors, FileLeases& leases,
             FileDisk& disk, SealOpener& seals)
      : blocking_(blocking),
        descriptors_(descriptors),
        leases_(leases),
        disk_(disk),
        seals_(seals) {}

  /// These take the offer's descriptors. The first is all that a file needs which may fit.
  void examine(Offer& offer, Prepared done);
  void prepare_for_mapping(Offer& offer, Prepared done);
  /// When the last copy of the pointer that this gives has gone, the file is closed and emptied.
  /// Then `closed` is called.
  std::shared_ptr<OfferedFile> close_after_use(const std::shared_ptr<OfferedFile>& file,
                                               std::function<void()> closed);

  /// As OfferedFile::has_changed. `done` is called later.
  void look_for_change(const std::shared_ptr<OfferedFile>& file, std::function<void(bool)> done);

  /// As `inherit_file`.
  std::shared_ptr<OfferedFile> inherit(const kept::Found<kept::File>& earlier);

  /// The pages of a prepared file that has a seal, from byte `shift` on.
  std::unique_ptr<PageSet> open_shared(const std::shared_ptr<OfferedFile>& file, size_t shift);
  /// The two steps of that, as in SealOpener.
  std::unique_ptr<SharedContent> read_sealed(const std::shared_ptr<OfferedFile>& file,
                                             size_t shift);
  std::unique_ptr<PageSet> share(const OfferedFile& file, size_t shift,
                                 std::unique_ptr<SharedContent> content) {
    return seals_.open(file.seal.value(), shift, std::move(content));
  }
  std::shared_ptr<DiskFile> open_content(const std::shared_ptr<OfferedFile>& file);
  /// Null if the user may not keep the file's descriptors.
  DescriptorBudget::Ticket ticket_for(const OfferedFile& file) {
    return descriptors_.take_for_file(blocking_.user(), file.descriptors(), file.bytes());
  }
  FileLeases& leases() { return leases_; }
  FileDisk& disk() { return disk_; }

 private:
  void prepare(Offer offer, std::function<void(OfferedFile&)> steps, Prepared done);

  BlockingCalls blocking_;
  DescriptorBudget& descriptors_;
  FileLeases& leases_;
  FileDisk& disk_;
  SealOpener& seals_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
