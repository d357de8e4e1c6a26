#pragma once

#include <deque>

#include "core/base/sparse_array.h"
#include "files/imports/import_copy.h"
#include "files/imports/import_source.h"
#include "files/mapped/file_access.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/paging/slots.h"

namespace pagelend::pager {

/// A sealed file that a job has read into its heap, where the file's shared pages stand in for
/// private ones. Nothing can keep a file from changing, so each page that the heap refers to has a
/// copy in the scratch. Those are what this node reads for the shared set, and the file is open
/// only while the job reads it. What the shared set cannot get that way is lent like any heap.
class Import : public PageSet {
 public:
  /// `file` is sealed, and has no descriptors unless an earlier release has kept them. Page i
  /// starts at byte `shift` + i × the page size. `earlier` is null unless it is taken over. Throws
  /// std::runtime_error if it cannot be shared after all.
  Import(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
         TableBudget::Account& tables, JobStatus& status, std::shared_ptr<OfferedFile> file,
         size_t shift, Scratch::Slot first_slot, const kept::Found<kept::Import>* earlier);
  ~Import() override;

  /// Whether every copy is known to have passed the seal's check.
  bool is_vouched() const { return !file_->content; }
  uint64_t file_bytes() const { return file_->bytes(); }
  size_t shift() const { return shift_; }
  PageIndex pages() const { return pages_; }

  /// A page's copy goes with its last reference.
  void retain(PageIndex index) { ++references_[index]; }
  void release(PageIndex index);
  /// The heap may refer only to such a page.
  bool has_written_copy(PageIndex index) const {
    return has_copy(index) && !scratch_.is_staged(copy_of(index));
  }
  /// For when the disk refuses a write. False if there were none.
  bool drop_unwritten_copies();

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override;
  bool fetch_line(const LineRequest& request,
                  const std::shared_ptr<LineReceiver>& receiver) override;
  bool wants_bytes(PageIndex index) override;
  void evicted(PageIndex index, Frame frame, Age age) override;

 private:
  friend class ImportContent;
  friend class ImportCopy;
  friend class ImportSource;

  size_t table_bytes() const;
  bool is_used(PageIndex index) const;
  bool has_copy(PageIndex index) const { return copies_[index] != 0; }
  Scratch::Slot copy_of(PageIndex index) const { return copies_[index] - 1; }
  bool has_unwritten_copy(PageIndex index) const {
    return has_copy(index) && !has_written_copy(index);
  }
  bool is_private(PageIndex index) const;
  bool can_load_run_of(PageIndex index) const;
  void keep_copy(PageIndex index, Bytes page);
  void drop_copy(PageIndex index);
  /// How many of the latest copies still wait for the disk.
  size_t unwritten();
  void inherit_copies(const kept::Found<kept::Import>& earlier);
  void finish_inheriting();
  void finish_late_copy();

  Timers& timers_;
  Memory& memory_;
  FileAccess& access_;
  Scratch& scratch_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  size_t shift_;
  std::shared_ptr<OfferedFile> file_;
  PageIndex pages_;
  SparseArray<uint32_t> references_;
  /// The runs that no other node had, and that this one could not load.
  SparseArray<uint8_t> private_runs_;
  kept::Record<kept::Import> record_;
  kept::Record<kept::File> file_record_;
  /// For each page that has a copy, one more than its slot.
  kept::NumberArray<kept::Kind::rescued_slots> copies_{record_.id()};
  std::deque<PageIndex> unwritten_;
  /// How often those have been dropped.
  uint64_t refusals_ = 0;
  std::vector<ImportSource*> sources_;
  /// These are for a file that an earlier release has kept open.
  DescriptorBudget::Ticket ticket_;
  std::optional<ImportSource> kept_source_;
  std::unique_ptr<PageSet> shared_;
  Timer finish_inheriting_;
  std::optional<ImportCopy> late_copy_;
};

}  // namespace pagelend::pager
