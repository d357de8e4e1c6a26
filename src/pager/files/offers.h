#pragma once

#include "pager/files/offered_file.h"
#include "pager/jobs/job_context.h"

namespace pagelend::pager {

/// Gets the file ready, or sets its `why_not`. It is called later, even if the job has gone.
using Prepared = std::function<void(const std::shared_ptr<OfferedFile>&)>;

/// The job's own descriptors of a file, and of its seal if it has found one.
struct Offer {
  Fd file;
  Fd seal;
};

/// These take the offer's descriptors. For leaving with the kernel, the file is only examined.
void prepare_for_leaving(JobContext& job, Offer& offer, Prepared done);
void prepare_for_mapping(JobContext& job, Offer& offer, Prepared done);
/// For a file that has been prepared for leaving, and is to be paged after all. With `is_mapped`,
/// it must be recognised among a process's mappings.
void prepare_again(JobContext& job, OfferedFile& left, bool is_mapped, Prepared done);
/// It is leased only if it has a seal, and is none of the `known` files.
void prepare_for_import(JobContext& job, Offer offer, std::set<OfferedFile::Id> known,
                        Prepared done);

/// What the seal and the hints of a shared file take, at most.
inline size_t shared_table_bytes(uint64_t file_bytes) {
  return file_bytes / kPageBytes / kRunPages * 48;
}

/// The pages of a prepared file that has a seal, from byte `shift` on.
std::unique_ptr<PageSet> open_shared(JobContext& job, const std::shared_ptr<OfferedFile>& file,
                                     size_t shift);
std::shared_ptr<DiskFile> open_content(JobContext& job, const std::shared_ptr<OfferedFile>& file);

}  // namespace pagelend::pager
