#pragma once

#include <map>

#include "files/images/image_catalog.h"
#include "files/mapped/file_access.h"
#include "files/mapped/left_indexes.h"
#include "heap/limits/quota.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/unpaged/kernel_mappings.h"

namespace pagelend::pager {

inline constexpr uint64_t kWorthSealingBytes = uint64_t{8} << 20U;

std::string sealing_advice(const OfferedFile& file);
bool is_sealing_advice(std::string_view note);

/// An index that a job has mapped. No other file is paged, since nothing could show the job a
/// writer's changes in time.
class MappedFile {
 public:
  MappedFile(TableBudget::Account& tables, JobStatus& status, std::shared_ptr<OfferedFile> file,
             std::shared_ptr<Index> index, DescriptorBudget::Ticket ticket);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  PageSet& pages() { return index_->pages(); }
  kept::Id record() const { return record_.id(); }
  uint64_t bytes() const { return file_->bytes(); }
  const std::string& name() const { return file_->name; }
  std::string damage() const { return file_->damage(); }
  /// The only descriptor of the file that the job may be given.
  int fd() const { return file_->for_job.get(); }

 private:
  TableBudget::Account& tables_;
  DescriptorBudget::Ticket ticket_;
  std::shared_ptr<OfferedFile> file_;
  std::shared_ptr<Index> index_;
  kept::Record<kept::File> record_;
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

  /// `checked` is called when `is_checking` may have become false.
  MappedFiles(Timers& timers, FileAccess& access, Quota& quota, TableBudget::Account& tables,
              JobStatus& status, KernelFileUsers& users, ImageCatalog& images,
              std::function<void()> checked);

  /// Decides about a mapping of `bytes`, where 0 means that it cannot stay the kernel's. `done` is
  /// called later, unless this has been destroyed.
  void offer(Offer offer, size_t bytes, bool wants_image, Decided done);
  /// Call it after the command has exited. If so, its status has to wait.
  bool is_checking() {
    left_indexes_.check_all();
    return left_indexes_.is_checking();
  }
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
  /// For a file that is no index. It stays the kernel's, even if it does not fit.
  void leave_other(const Wish& wish);
  void warn_of_overflow(const Wish& wish);
  /// False unless it fits.
  bool try_to_leave(const Wish& wish);
  std::shared_ptr<MappedFile> open(const std::shared_ptr<OfferedFile>& file,
                                   const std::shared_ptr<Index>& index);
  std::shared_ptr<KernelMappings::Mapping> leave(const OfferedFile& file, size_t bytes);
  /// For a file that stays with the kernel, as in KernelFile.
  std::shared_ptr<KernelFile> add_left(const kept::File& file, std::string_view name);

  Timers& timers_;
  FileAccess& access_;
  Quota& quota_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  KernelFileUsers& users_;
  ImageCatalog& images_;
  LeftIndexes left_indexes_;
  std::map<std::pair<OfferedFile::Id, const Index*>, std::weak_ptr<MappedFile>> files_;
  size_t sweep_at_ = 64;
  /// The largest mapping of each file that is no index and has not fitted, until the job is told.
  std::map<OfferedFile::Id, size_t> overflows_;
  bool has_warned_ = false;
  /// Some have expired.
  std::vector<std::weak_ptr<KernelFile>> left_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
