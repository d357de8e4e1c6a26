#pragma once

#include <map>

#include "core/base/sparse_array.h"
#include "pager/files/file_access.h"
#include "pager/files/import_copy.h"
#include "pager/files/offered_file.h"
#include "pager/limits/descriptors.h"
#include "pager/limits/table_budget.h"
#include "pager/paging/job_status.h"
#include "pager/paging/slots.h"

namespace pagelend::pager {

/// A sealed file that a job has read into its heap, where the file's shared pages stand in for
/// private ones. Nothing can keep a file from changing, so each page that the heap refers to also
/// has a copy in the scratch. The copies are not lent or read until the file fails its seal, its
/// server is silent, or the job keeps reading it from a quick disk, where they are cheaper.
class Import : public PageSet {
 public:
  /// `file` is sealed, and has been prepared. Page i starts at byte `shift` + i × the page size.
  /// `earlier` is null unless it is taken over. Throws std::runtime_error if it cannot be shared
  /// after all.
  Import(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
         TableBudget::Account& tables, JobStatus& status, std::shared_ptr<OfferedFile> file,
         size_t shift, Scratch::Slot first_slot, const kept::Found<kept::Import>* earlier);
  ~Import() override;

  OfferedFile::Id file_id() const { return file_->id(); }
  /// Whether it can stand in for more reads.
  bool is_open() const { return !uses_copies_; }
  uint64_t file_bytes() const { return file_->bytes(); }
  size_t shift() const { return shift_; }
  PageIndex pages() const { return pages_; }

  /// A page's copy goes with its last reference.
  void retain(PageIndex index) { ++references_[index]; }
  void release(PageIndex index);
  bool has_copy(PageIndex index) const { return copies_[index] != 0; }

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override;
  bool fetch_line(const LineRequest& request,
                  const std::shared_ptr<LineReceiver>& receiver) override;
  bool wants_bytes(PageIndex index) override;
  void evicted(PageIndex index, Frame frame, Age age) override;

 private:
  friend class ImportCopy;

  struct Asked {
    PageIndex index;
    Time at;
    FetchDone done;
  };

  void fetch_shared(PageIndex index, Urgency urgency, FetchDone done);
  void look_for_silence();
  size_t table_bytes() const;
  bool is_used(PageIndex index) const;
  Scratch::Slot copy_of(PageIndex index) const { return copies_[index] - 1; }
  bool reads_copy(PageIndex index) const { return uses_copies_ && has_copy(index); }
  void keep_copy(PageIndex index, Bytes page);
  void drop_copy(PageIndex index);
  /// How many of the latest copies still wait for the disk.
  size_t unwritten();
  void inherit_copies(const kept::Found<kept::Import>& earlier);
  void finish_inheriting();
  void count_quick_read();

  Timers& timers_;
  Memory& memory_;
  FileAccess& access_;
  Scratch& scratch_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  DescriptorBudget::Ticket ticket_;
  size_t shift_;
  std::shared_ptr<OfferedFile> file_;
  PageIndex pages_;
  std::unique_ptr<PageSet> shared_;
  bool uses_copies_ = false;
  size_t quick_reads_ = 0;
  SparseArray<uint32_t> references_;
  kept::Record<kept::Import> record_;
  kept::Record<kept::File> file_record_;
  /// For each page that has a copy, one more than its slot.
  kept::NumberArray<kept::Kind::rescued_slots> copies_{record_.id()};
  std::deque<Scratch::Slot> unwritten_;
  /// The fetches that a file server could keep waiting, oldest first.
  std::map<uint64_t, Asked> asked_;
  uint64_t asks_ = 0;
  Timer look_for_silence_;
  Timer finish_inheriting_;
  std::optional<ImportCopy> late_copy_;
};

}  // namespace pagelend::pager
