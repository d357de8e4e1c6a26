#include "pager/files/offers.h"

#include "seal/file_system.h"

namespace pagelend::pager {
namespace {

void prepare(JobContext& job, Offer offer, std::function<void(OfferedFile&)> steps, Prepared done) {
  const auto file = job.node.blocking.keep(
      job.user, OfferedFile{.shown = std::move(offer.file), .shown_seal = std::move(offer.seal)});
  const auto work = [&offered = *file, steps = std::move(steps)] {
    try {
      offered.examine();
      steps(offered);
    } catch (const std::runtime_error& error) {
      offered.why_not = error.what();
    }
  };
  job.node.blocking.run(job.user, work, [file, done = std::move(done)] { done(file); });
}

// A node that shares nothing needs a seal only in place of a lease.
void prepare_for_paging(JobContext& job, Offer offer, bool is_mapped, Prepared done) {
  const auto steps = [&disk = job.node.disk, trust = job.node.seals.trust_of(job.user),
                      shares = job.node.seals.shares(), is_mapped](OfferedFile& offered) {
    if (shares || !FileSystem(offered.shown.get()).shows_every_writer()) offered.find_seal(trust);
    offered.secure(disk);
    if (is_mapped) offered.find_name_in_proc();
  };
  prepare(job, std::move(offer), steps, std::move(done));
}

}  // namespace

void prepare_for_leaving(JobContext& job, Offer& offer, Prepared done) {
  prepare(job, std::move(offer), &OfferedFile::keep_for_later, std::move(done));
}

void prepare_for_mapping(JobContext& job, Offer& offer, Prepared done) {
  prepare_for_paging(job, std::move(offer), false, std::move(done));
}

void prepare_again(JobContext& job, OfferedFile& left, bool is_mapped, Prepared done) {
  prepare_for_paging(job, {std::move(left.shown), std::move(left.shown_seal)}, is_mapped,
                     std::move(done));
}

// No writer of an unsealed file ever meets a lease.
void prepare_for_import(JobContext& job, Offer offer, std::set<OfferedFile::Id> known,
                        Prepared done) {
  const auto steps = [&disk = job.node.disk, trust = job.node.seals.trust_of(job.user),
                      shares = job.node.seals.shares(),
                      known = std::move(known)](OfferedFile& offered) {
    if (!shares || known.contains(offered.id())) return;
    offered.find_seal(trust);
    if (offered.seal) offered.secure(disk);
  };
  prepare(job, std::move(offer), steps, std::move(done));
}

std::unique_ptr<PageSet> open_shared(JobContext& job, const std::shared_ptr<OfferedFile>& file,
                                     size_t shift) {
  return job.node.seals.open({.seal = {file, &file->seal.value()},
                              .content = open_content(job, file),
                              .is_unchanged =
                                  [file] {
                                    file->has_damaged_seal = true;
                                    return file->is_unchanged();
                                  }},
                             shift);
}

std::shared_ptr<DiskFile> open_content(JobContext& job, const std::shared_ptr<OfferedFile>& file) {
  return job.node.disk.open_for_reading({file, &file->content}, file->status.st_dev);
}

}  // namespace pagelend::pager
