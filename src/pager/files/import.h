#pragma once

#include "core/base/lifetime.h"
#include "pager/files/file_access.h"
#include "pager/files/file_leases.h"
#include "pager/files/offered_file.h"
#include "pager/limits/descriptors.h"
#include "pager/limits/table_budget.h"
#include "pager/paging/job_status.h"
#include "pager/paging/slots.h"

namespace pagelend::pager {

/// A sealed file that a job has read into its heap, where the file's shared pages stand in for the
/// copy. The heap must not change with the file, so a writer waits until they are in the scratch.
/// Where no lease can make it wait, a page that no longer matches the seal ends the job.
/// They also move there if the job keeps reading them from a quick disk, where that is cheaper.
class Import : private PageSet {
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
  bool is_open() const { return rescued_.empty(); }
  uint64_t file_bytes() const { return file_->bytes(); }
  size_t shift() const { return shift_; }
  PageIndex pages() const { return static_cast<PageIndex>(used_.size()); }

  /// The heap refers to these pages from now on.
  void use(PageIndex first, PageIndex count);
  Stored stored(PageIndex index);

 private:
  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override { shared_->hurry(index); }
  // A rescue ends with the shared pages gone, which would leave lines unanswered.
  bool fetch_line(const LineRequest& request,
                  const std::shared_ptr<LineReceiver>& receiver) override {
    return rescued_.empty() && shared_->fetch_line(request, receiver);
  }
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}

  void inherit_rescue(const kept::Found<kept::Import>& earlier);
  void count_quick_read();
  void on_writer();
  void start_rescue();
  void rescue();
  void rescue_run(PageIndex first);

  Memory& memory_;
  FileAccess& access_;
  Scratch& scratch_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  DescriptorBudget::Ticket ticket_;
  size_t shift_;
  std::shared_ptr<OfferedFile> file_;
  std::optional<FileLease> lease_;
  std::unique_ptr<PageSet> shared_;
  size_t fetching_ = 0;
  size_t quick_reads_ = 0;
  std::vector<bool> used_;
  /// These go before the lease does. A rescued page's number is one more than its slot.
  kept::Record<kept::Import> record_;
  kept::Record<kept::File> file_record_;
  kept::NumberArray<kept::Kind::rescued_slots> kept_slots_{record_.id()};

  /// Once the rescue has begun: where each page is in the scratch, the first that has not been
  /// asked for, and how many are charged and on their way.
  std::vector<std::optional<Scratch::Slot>> rescued_;
  PageIndex next_ = 0;
  size_t rescuing_ = 0;
  size_t charged_ = 0;
  Timer rescue_;
  Timer overdue_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
