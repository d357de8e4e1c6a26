#include "pager/mapped_file.h"

#include "config/units.h"
#include "pager/offers.h"

namespace pagelend::pager {
namespace {

/// Well within the 45 s after which the kernel lets a writer in.
constexpr Duration kMaxWriterWait = 20s;
constexpr size_t kDescriptorsAFile = 4;

}  // namespace

std::string sealing_advice(const OfferedFile& file) {
  return fmt::format("'pagelend seal' would let nodes share {} ({}): {}", file.name,
                     format_size(file.bytes()), file.why_unsealed);
}

MappedFile::MappedFile(JobContext& job, std::shared_ptr<OfferedFile> file,
                       DescriptorBudget::Ticket ticket, RecentFiles& recent,
                       std::function<void()> writer_appeared)
    : job_(job),
      ticket_(std::move(ticket)),
      file_(std::move(file)),
      writer_appeared_(job.node.timers(), std::move(writer_appeared)),
      overdue_(job.node.timers(),
               [this] {
                 job_.fail(fmt::format(
                     "{} is about to be written, and a stopped process of the job has it mapped",
                     file_->name));
               }),
      lease_(job.node.leases, file_->leased.get(), [this] { on_writer(); }),
      recent_(recent) {
  if (file_->seal) {
    sealed_ = open_shared(job, file_, 0);
    job.tables.add(shared_table_bytes(bytes()));
  } else {
    unsealed_ = recent.open(file_);
  }
}

MappedFile::~MappedFile() {
  note_if_unsealed();
  if (sealed_) job_.tables.remove(shared_table_bytes(bytes()));
  if (unsealed_ && !is_wanted()) recent_.close(std::move(unsealed_), *file_);
}

void MappedFile::note_if_unsealed() const {
  if (is_sealed() || bytes() < kWorthSealingBytes || disk_reads * kPageBytes < bytes() / 8) return;
  job_.note(sealing_advice(*file_));
}

void MappedFile::on_writer() {
  job_.note(fmt::format("{} went back to the kernel: it got a writer", file_->name));
  overdue_.start_in(kMaxWriterWait);
  writer_appeared_.soon();
}

std::shared_ptr<MappedFile> MappedFiles::open(const std::shared_ptr<OfferedFile>& file) {
  const auto decline = [&](std::string_view reason) {
    job_.note(fmt::format("{} could not be paged: {}", file->name, reason));
    return nullptr;
  };
  if (!file->why_not.empty()) return decline(file->why_not);

  if (files_.size() >= sweep_at_) {
    std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * files_.size() + 64;
  }
  std::weak_ptr<MappedFile>& known = files_[file->id()];
  if (auto mapped = known.lock())
    return mapped->is_wanted() ? decline(OfferedFile::kHasWriter) : mapped;

  const size_t table_bytes = file->seal ? shared_table_bytes(file->bytes())
                                        : UnsealedPages::table_bytes_for(file->bytes());
  if (!job_.tables.has_plenty_for(table_bytes)) recent_.clear();
  if (!job_.tables.has_plenty_for(table_bytes)) {
    return decline("the user's jobs have mapped more than a node of this size can track");
  }
  DescriptorBudget::Ticket ticket = job_.node.descriptors.take(job_.user, kDescriptorsAFile);
  if (!ticket) return decline("the user has too many files mapped on this node");
  try {
    auto mapped =
        std::make_shared<MappedFile>(job_, file, std::move(ticket), recent_, writer_appeared_);
    known = mapped;
    return mapped;
  } catch (const std::system_error&) {
    return decline(OfferedFile::kHasWriter);
  }
}

void MappedFiles::note_unsealed() const {
  for (const auto& [id, known] : files_) {
    if (const auto mapped = known.lock()) mapped->note_if_unsealed();
  }
}

}  // namespace pagelend::pager
