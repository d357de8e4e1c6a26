#include "pager/mapped_file.h"

#include <fcntl.h>

#include "config/units.h"

namespace pagelend::pager {
namespace {

/// Well within the 45 s after which the kernel lets a writer in.
constexpr Duration kMaxWriterWait = 20s;
constexpr uint64_t kMaxFileBytes = uint64_t{4} << 40U;
constexpr size_t kDescriptorsAFile = 3;

std::string name_of(int file) {
  std::error_code unknown;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file), unknown);
}

}  // namespace

bool is_readable_file(int file, struct stat& status) {
  const int flags = fcntl(file, F_GETFL);
  return flags >= 0 && (flags & O_PATH) == 0 &&
         ((flags & O_ACCMODE) == O_RDONLY || (flags & O_ACCMODE) == O_RDWR) &&
         fstat(file, &status) == 0 && S_ISREG(status.st_mode);
}

std::string sealing_advice(int file, uint64_t bytes, std::string_view why_not) {
  return fmt::format("'pagelend seal' would let nodes share {} ({}): {}", name_of(file),
                     format_size(bytes), why_not);
}

MappedFile::MappedFile(JobContext& job, int file, DescriptorBudget::Ticket ticket,
                       std::function<void()> writer_appeared)
    : job_(job),
      ticket_(std::move(ticket)),
      name_(name_of(file)),
      writer_appeared_(std::move(writer_appeared)),
      overdue_(job.node.timers(),
               [this] {
                 job_.fail(fmt::format(
                     "{} is about to be written, and a stopped process of the job has it mapped",
                     name_));
               }),
      lease_(job.node.leases, file, [this] { on_writer(); }) {
  struct stat status{};
  must(fstat(fd(), &status), "the node cannot read it");
  bytes_ = static_cast<uint64_t>(status.st_size);
  if (bytes_ > kMaxFileBytes) throw std::system_error(EFBIG, std::generic_category());

  SealOpener::Opened sealed = job.node.seals.open(fd(), job.user, 0);
  pages_ = std::move(sealed.pages);
  if (pages_) return;
  why_not_shared_ = std::move(sealed.why_not);
  backing_.emplace(job.node.disk, job.node.disk.open_for_reading(
                                      Fd(must(fcntl(fd(), F_DUPFD_CLOEXEC, 0), "cannot keep it"))));
  std::unique_ptr<PrivateSet> pages = job.node.cache.owner.open(*backing_);
  pages->on_disk(0, static_cast<PageIndex>((bytes_ + kPageBytes - 1) / kPageBytes));
  pages_ = std::move(pages);
}

MappedFile::~MappedFile() { note_if_unsealed(); }

void MappedFile::note_if_unsealed() const {
  if (!backing_ || bytes_ < kWorthSealingBytes || disk_reads * kPageBytes < bytes_ / 8) return;
  job_.note(sealing_advice(fd(), bytes_, why_not_shared_));
}

void MappedFile::on_writer() {
  job_.note(fmt::format("{} went back to the kernel: it got a writer", name_));
  overdue_.start_in(kMaxWriterWait);
  writer_appeared_();
}

std::shared_ptr<MappedFile> MappedFiles::open(int file) {
  const auto decline = [&](std::string_view reason) {
    job_.note(fmt::format("{} could not be paged: {}", name_of(file), reason));
    return nullptr;
  };
  constexpr std::string_view kHasWriter = "it is open for writing";
  struct stat status{};
  if (!is_readable_file(file, status)) return nullptr;
  // A memfd has writers that no lease knows of.
  if (status.st_nlink == 0 && fcntl(file, F_GET_SEALS) >= 0) return decline(kHasWriter);
  if (files_.size() >= sweep_at_) {
    std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * files_.size() + 64;
  }
  std::weak_ptr<MappedFile>& known = files_[{status.st_dev, status.st_ino}];
  if (auto mapped = known.lock()) return mapped->is_wanted() ? decline(kHasWriter) : mapped;

  DescriptorBudget::Ticket ticket = job_.node.descriptors.take(job_.user, kDescriptorsAFile);
  if (!ticket) return decline("the user has too many files mapped on this node");
  try {
    auto mapped = std::make_shared<MappedFile>(job_, file, std::move(ticket), writer_appeared_);
    known = mapped;
    return mapped;
  } catch (const std::system_error& error) {
    return decline(error.code().value() == EAGAIN ? kHasWriter : error.what());
  }
}

void MappedFiles::note_unsealed() const {
  for (const auto& [id, known] : files_) {
    if (const auto mapped = known.lock()) mapped->note_if_unsealed();
  }
}

}  // namespace pagelend::pager
