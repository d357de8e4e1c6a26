#include "files/mapped/mapped_file.h"

#include "os/units.h"

namespace pagelend::pager {
namespace {

/// A smaller index is not worth the descriptors of an image.
constexpr uint64_t kMinImageBytes = uint64_t{1} << 20U;

}  // namespace

std::string sealing_advice(const OfferedFile& file) {
  return fmt::format("'pagelend seal' would let nodes share {} ({}): {}", file.name,
                     format_size(file.bytes()), file.why_unsealed);
}

bool is_sealing_advice(std::string_view note) { return note.starts_with("'pagelend seal' would"); }

MappedFile::MappedFile(const CheckedCopy::Parts& job, TableBudget::Account& tables,
                       std::shared_ptr<Index> index)
    : job_(job),
      tables_(tables),
      index_(std::move(index)),
      record_(index_->keep(job.status.record())) {
  tables.add(shared_table_bytes(bytes()));
}

// NOLINTNEXTLINE(bugprone-exception-escape): an index always has its seal.
MappedFile::~MappedFile() { tables_.remove(shared_table_bytes(bytes())); }

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// An index is never left to the kernel, which checks nothing.
void MappedFiles::offer(Offer offer, Wish wish) {
  // The program's descriptor has its locks, which must go as soon as the program closes it.
  const auto decide = [this, wish = std::move(wish)](const std::shared_ptr<OfferedFile>& file,
                                                     const std::shared_ptr<Index>& index) {
    std::shared_ptr<KernelMappings::Mapping> left;
    if (!index && !wish.needs_copy) left = leave(*file, wish.unpaid_bytes);
    access_.close_after_use(file, lifetime_.guard([this, wish, index, left] {
      index ? serve_index(index, wish) : wish.done({.left = left});
    }));
  };
  auto examined = [this, decide, is_named = offer.is_named, reader = offer.reader,
                   fingerprint = offer.fingerprint](const std::shared_ptr<OfferedFile>& file) {
    if (!file->why_not.empty()) return decide(file, nullptr);
    access_.open_index(
        file,
        {.is_named = is_named, .reader = reader, .may_overdraw = true, .fingerprint = fingerprint},
        lifetime_.guard([decide, file](const auto& index) { decide(file, index); }));
  };
  access_.examine(std::move(offer), lifetime_.guard(std::move(examined)));
}

void MappedFiles::serve_index(const std::shared_ptr<Index>& index, const Wish& wish) {
  const std::shared_ptr<MappedFile> file = wish.needs_copy ? nullptr : open(index);
  if (!file) return copy_index(index, wish);
  if (!wish.wants_image || index->bytes() < kMinImageBytes) return wish.done({.paged = file});
  const auto opened = [this, file, done = wish.done](const auto& image, std::string_view why_not) {
    image ? images_.keep_warm(image)
          : job_.status.note(
                fmt::format("each process has its own copy of {}: {}", file->name(), why_not));
    done({.paged = file, .image = image});
  };
  images_.open(*index, access_.user(), lifetime_.guard(opened));
}

void MappedFiles::copy_index(const std::shared_ptr<Index>& index, const Wish& wish) {
  const auto place = copies_.emplace(copies_.end());
  *place = std::make_shared<CheckedCopy>(job_, index, wish.part, [this, place, done = wish.done] {
    const std::shared_ptr<CheckedCopy> copy = std::move(*place);
    copies_.erase(place);
    done({.copy = copy});
  });
}
// NOLINTEND(*NewDeleteLeaks)

std::shared_ptr<KernelMappings::Mapping> MappedFiles::leave(const OfferedFile& file, size_t bytes) {
  if (!file.why_not.empty()) {
    job_.status.note(fmt::format("{} could not be paged: {}", file.name, file.why_not));
    return nullptr;
  }
  const bool is_free = is_free_to_map(file.shown.get(), job_.quota);
  const auto left = add_left({.device = file.status.st_dev,
                              .inode = file.status.st_ino,
                              .bytes = is_free ? 0 : file.bytes()},
                             file.name);
  if (left->add_mapping(bytes)) return std::make_shared<KernelMappings::Mapping>(left, bytes);
  job_.status.note(
      fmt::format("{} could not be paged: it is no index, since {}", file.name, file.why_unsealed));
  if (file.bytes() >= kWorthSealingBytes) job_.status.note(sealing_advice(file));
  warn_of_overflow(file, bytes);
  return std::make_shared<KernelMappings::Mapping>(nullptr, bytes);
}

// The report would come too late for a job that reads the disk all night. A locale does not fit
// beside a full heap either, so small files count only once they add up.
void MappedFiles::warn_of_overflow(const OfferedFile& file, size_t mapped_bytes) {
  if (has_warned_) return;
  size_t& largest = overflows_[file.id()];
  largest = std::max(largest, mapped_bytes);
  size_t bytes = 0;
  for (const auto& [id, each] : overflows_) bytes += each;
  if (bytes < kWorthSealingBytes) return;
  has_warned_ = true;
  overflows_.clear();
  job_.status.warn(fmt::format(
      "This job has mapped {0} ({1}), which does not fit and is not paged, since {2}. If that file "
      "will not change, 'pagelend seal {0}' or 'pagelend run --index {0}' has it paged",
      file.name, format_size(file.bytes()), file.why_unsealed));
}

std::shared_ptr<KernelFile> MappedFiles::add_left(const kept::File& file, std::string_view name) {
  std::erase_if(left_, [](const auto& known) { return known.expired(); });
  for (const auto& known : left_) {
    if (auto left = known.lock(); left->is(file)) return left;
  }
  auto left = std::make_shared<KernelFile>(job_.timers, job_.users, job_.quota,
                                           job_.status.record(), file, name);
  left_.push_back(left);
  return left;
}

std::map<kept::Id, std::shared_ptr<KernelFile>> MappedFiles::inherit_left(
    const kept::Estate::Node& job) {
  std::map<kept::Id, std::shared_ptr<KernelFile>> left;
  for (const auto& file : job.all<kept::File>()) {
    if (file->descriptors[0] < 0) left[file.id()] = add_left(*file, file.text());
  }
  return left;
}

std::shared_ptr<MappedFile> MappedFiles::open(const std::shared_ptr<Index>& index) {
  const auto decline = [&](std::string_view reason) {
    job_.status.note(
        fmt::format("{} was copied, and could not be paged: {}", index->name(), reason));
    return nullptr;
  };
  if (files_.size() >= sweep_at_) {
    std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * files_.size() + 64;
  }
  std::weak_ptr<MappedFile>& known = files_[index.get()];
  if (auto mapped = known.lock()) return mapped;

  if (!tables_.has_plenty_for(shared_table_bytes(index->bytes())))
    return decline("the user's jobs have mapped more than a node of this size can track");
  if (!access_.may_keep(*index)) return decline("the user has too many files mapped on this node");
  auto mapped = std::make_shared<MappedFile>(job_, tables_, index);
  known = mapped;
  return mapped;
}

std::shared_ptr<MappedFile> MappedFiles::inherit(const kept::Found<kept::File>& earlier) {
  const auto index = access_.inherit_index(earlier);
  auto mapped = std::make_shared<MappedFile>(job_, tables_, index);
  files_[index.get()] = mapped;
  return mapped;
}

size_t MappedFiles::lent_pages() const {
  size_t pages = 0;
  for (const auto& [id, known] : files_) {
    if (const auto mapped = known.lock()) pages += mapped->pages().lent_pages();
  }
  return pages;
}

}  // namespace pagelend::pager
