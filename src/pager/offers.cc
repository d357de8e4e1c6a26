#include "pager/offers.h"

namespace pagelend::pager {
namespace {

void prepare(JobContext& job, Fd shown, std::function<void(OfferedFile&)> steps, Prepared done) {
  const auto file = job.node.errands.keep(job.user, OfferedFile{.shown = std::move(shown)});
  const auto work = [&offered = *file, steps = std::move(steps)] {
    try {
      offered.examine();
      steps(offered);
    } catch (const std::runtime_error& error) {
      offered.why_not = error.what();
    }
  };
  job.node.errands.run(job.user, work, [file, done = std::move(done)] { done(file); });
}

}  // namespace

void prepare_for_mapping(JobContext& job, Fd file, Prepared done) {
  const auto steps = [&disk = job.node.disk, user = job.user,
                      most = job.node.seals.max_file_bytes()](OfferedFile& offered) {
    offered.find_seal(user, most);
    offered.take_lease(disk);
  };
  prepare(job, std::move(file), steps, std::move(done));
}

// No writer of an unsealed file ever meets a lease.
void prepare_for_import(JobContext& job, Fd file, std::set<OfferedFile::Id> known, Prepared done) {
  const auto steps = [&disk = job.node.disk, user = job.user, known = std::move(known),
                      most = job.node.seals.max_file_bytes()](OfferedFile& offered) {
    if (known.contains(offered.id())) return;
    offered.find_seal(user, most);
    if (offered.seal) offered.take_lease(disk);
  };
  prepare(job, std::move(file), steps, std::move(done));
}

std::unique_ptr<PageSet> open_shared(JobContext& job, const std::shared_ptr<OfferedFile>& file,
                                     size_t shift) {
  return job.node.seals.open({file, &file->seal.value()}, open_content(job, file), shift);
}

std::shared_ptr<DiskFile> open_content(JobContext& job, const std::shared_ptr<OfferedFile>& file) {
  return job.node.disk.open_for_reading({file, &file->content}, file->status.st_dev);
}

}  // namespace pagelend::pager
