#pragma once

#include <map>

#include "files/images/image_catalog.h"
#include "files/mapped/cut_files.h"
#include "files/mapped/file_access.h"
#include "files/mapped/left_indexes.h"
#include "files/mapped/unsealed_pages.h"
#include "heap/limits/quota.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/unpaged/kernel_mappings.h"

namespace pagelend::pager {

inline constexpr uint64_t kWorthSealingBytes = uint64_t{8} << 20U;

std::string sealing_advice(const OfferedFile& file);
bool is_sealing_advice(std::string_view note);

/// What a job does for its mapped files.
struct FileHooks {
  /// Gives back to the kernel the files that writers wait for.
  std::function<void()> writer_appeared;
  /// Called for each file that is leased, before any process can read it.
  std::function<void()> leased;
  /// MappedFiles::is_checking may have become false.
  std::function<void()> checked;
};

/// A file that a job has mapped to read it. It is an index, whose content never changes, or else a
/// lease keeps writers waiting while this exists.
class MappedFile {
 public:
  /// Throws std::system_error if a writer has appeared. `hooks` outlive it.
  MappedFile(Timers& timers, FileAccess& access, TableBudget::Account& tables, JobStatus& status,
             std::shared_ptr<OfferedFile> file, std::shared_ptr<Index> index,
             DescriptorBudget::Ticket ticket, RecentFiles& recent, const FileHooks& hooks,
             const std::optional<kept::Estate::Node>& earlier = {});
  ~MappedFile();

  PageSet& pages() { return is_sealed() ? index_->pages() : *unsealed_; }
  kept::Id record() const { return record_.id(); }
  uint64_t bytes() const { return file_->bytes(); }
  const std::string& name() const { return file_->name; }
  std::string damage() const { return file_->damage(); }
  bool is_leased() const { return lease_.has_value(); }
  bool is_sealed() const { return !unsealed_; }
  /// The only descriptor of the file that the job may be given.
  int fd() const { return file_->for_job.get(); }
  /// A writer is waiting for every mapping of it to go back to the kernel.
  bool is_wanted() const { return lease_ && lease_->is_wanted(); }

  /// The same, or else the node is about to hear of a writer or that it has been emptied.
  bool is_going_back() const {
    return is_wanted() || (lease_ && !is_lease_intact(file_->content.get(), bytes()));
  }

  /// Whether a change may have got past its lease. The job must then be ended.
  bool may_have_changed() const {
    return lease_ && (has_been_cut(fd(), file_->id().second.ctime_ns) ||
                      !has_kept_writers_out(file_->content.get(), bytes()));
  }

  /// No process has it mapped any more, and it has not changed.
  void drop_lease();

  /// Says in the job's report what sealing would have saved, if anything.
  void note_if_unsealed() const;
  uint64_t disk_reads = 0;

 private:
  void on_writer();

  TableBudget::Account& tables_;
  JobStatus& status_;
  DescriptorBudget::Ticket ticket_;
  std::shared_ptr<OfferedFile> file_;
  std::shared_ptr<Index> index_;
  /// Its action may destroy this file, which a lease's own callback must not.
  Timer writer_appeared_;
  Timer overdue_;
  std::optional<FileLease> lease_;
  /// It goes before the lease does.
  kept::Record<kept::File> record_;
  RecentFiles& recent_;
  /// Null for an index.
  std::unique_ptr<UnsealedPages> unsealed_;
};

/// The files that one job has mapped, each once however often it is mapped.
class MappedFiles {
 public:
  /// One of the first two is set, or else a note in the job's report says why the file cannot be
  /// paged.
  struct Answer {
    std::shared_ptr<MappedFile> paged;
    std::shared_ptr<KernelMappings::Mapping> left;
    /// A paged index may have one.
    std::shared_ptr<Image> image;
  };

  using Decided = std::function<void(Answer)>;

  MappedFiles(Timers& timers, FileAccess& access, Quota& quota, TableBudget::Account& tables,
              JobStatus& status, KernelFileUsers& users, ImageCatalog& images, RecentFiles& recent,
              FileHooks hooks);

  /// Decides about a mapping of `bytes`, where 0 means that it cannot stay the kernel's. `done` is
  /// called later, unless this has been destroyed.
  void offer(Offer offer, size_t bytes, bool wants_image, Decided done);
  /// Ends the job if a file that it has, or has had, may have changed while it was paged. Call it
  /// after the command has exited, and before its status is confirmed.
  void end_job_if_changed();
  /// Call it next. If so, the status has to wait.
  bool is_checking() {
    left_indexes_.check_all();
    return left_indexes_.is_checking();
  }
  /// All of the job's processes are dead, and whatever follows the job must find no lease.
  void drop_leases();
  void note_unsealed() const;
  size_t lent_pages() const;
  /// Takes over a file that an earlier daemon was paging. Throws std::runtime_error.
  std::shared_ptr<MappedFile> inherit(const kept::Found<kept::File>& earlier);
  /// The same for all of a job's that it had left with the kernel, by their records.
  std::map<kept::Id, std::shared_ptr<KernelFile>> inherit_left(const kept::Estate::Node& job);

 private:
  struct Wish {
    std::shared_ptr<OfferedFile> file;
    size_t bytes;
    bool wants_image;
    Decided done;
  };

  void page_index(const Wish& wish, const std::shared_ptr<Index>& index);
  void page_other(const Wish& wish);
  /// False unless it fits.
  bool try_to_leave(const Wish& wish);
  std::shared_ptr<MappedFile> open(const std::shared_ptr<OfferedFile>& file,
                                   const std::shared_ptr<Index>& index);
  std::shared_ptr<KernelMappings::Mapping> leave(const OfferedFile& file, size_t bytes);
  /// For a file that stays with the kernel, as in KernelFile.
  std::shared_ptr<KernelFile> add_left(const kept::File& file, std::string_view name);
  /// Lets no file go, and with it the evidence, that may have changed.
  std::shared_ptr<MappedFile> share(std::unique_ptr<MappedFile> file);

  Timers& timers_;
  FileAccess& access_;
  Quota& quota_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  KernelFileUsers& users_;
  ImageCatalog& images_;
  FileHooks hooks_;
  LeftIndexes left_indexes_{access_, status_, hooks_.checked};
  RecentFiles& recent_;
  std::map<std::pair<OfferedFile::Id, const Index*>, std::weak_ptr<MappedFile>> files_;
  size_t sweep_at_ = 64;
  /// No process has these any more. Their records tell a holder or a next daemon of the change.
  std::vector<std::unique_ptr<MappedFile>> changed_;
  Timer end_job_{timers_, [this] { end_job_if_changed(); }};
  /// Some have expired.
  std::vector<std::weak_ptr<KernelFile>> left_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
