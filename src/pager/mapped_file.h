#pragma once

#include <map>

#include "agent/protocol.h"
#include "pager/job_context.h"
#include "pager/offered_file.h"
#include "pager/unsealed_pages.h"

namespace pagelend::pager {

inline constexpr uint64_t kWorthSealingBytes = uint64_t{8} << 20U;

std::string sealing_advice(const OfferedFile& file);

/// What a job does for its mapped files.
struct FileHooks {
  /// Gives back to the kernel the files that writers wait for.
  std::function<void()> writer_appeared;
  /// Sends a message to the job's keeper, with a descriptor unless that is negative.
  std::function<void(const job::Message&, int fd)> tell_keeper;
};

/// A file that a job has mapped read-only. While this exists, a lease keeps writers waiting, or
/// else the job gets only what matches the seal.
class MappedFile {
 public:
  /// Throws std::system_error if a writer has appeared. `hooks` outlive it.
  MappedFile(JobContext& job, std::shared_ptr<OfferedFile> file, DescriptorBudget::Ticket ticket,
             RecentFiles& recent, const FileHooks& hooks);
  ~MappedFile();

  PageSet& pages() { return is_sealed() ? *sealed_ : *unsealed_; }
  uint64_t bytes() const { return file_->bytes(); }
  std::string damage() const { return file_->damage(); }
  bool is_sealed() const { return !unsealed_; }
  /// The only descriptor of the file that the job may be given.
  int fd() const { return file_->for_job.get(); }
  /// A writer is waiting for every mapping of it to go back to the kernel.
  bool is_wanted() const { return lease_ && lease_->is_wanted(); }

  /// Says in the job's report what sealing would have saved, if anything.
  void note_if_unsealed() const;
  uint64_t disk_reads = 0;

 private:
  void on_writer();

  JobContext& job_;
  DescriptorBudget::Ticket ticket_;
  std::shared_ptr<OfferedFile> file_;
  /// Its action may destroy this file, which a lease's own callback must not.
  Timer writer_appeared_;
  Timer overdue_;
  std::optional<Lease> lease_;
  const FileHooks& hooks_;
  RecentFiles& recent_;
  /// One of these is set.
  std::unique_ptr<PageSet> sealed_;
  std::unique_ptr<UnsealedPages> unsealed_;
};

/// The files that one job has mapped, each once however often it is mapped.
class MappedFiles {
 public:
  MappedFiles(JobContext& job, FileHooks hooks)
      : job_(job), hooks_(std::move(hooks)), recent_(job) {}

  /// `file` has been prepared. Null, with a note in the job's report, if it cannot be paged.
  std::shared_ptr<MappedFile> open(const std::shared_ptr<OfferedFile>& file);
  void note_unsealed() const;

 private:
  JobContext& job_;
  FileHooks hooks_;
  RecentFiles recent_;
  std::map<OfferedFile::Id, std::weak_ptr<MappedFile>> files_;
  size_t sweep_at_ = 64;
};

}  // namespace pagelend::pager
