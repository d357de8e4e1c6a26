#include "files/mapped/mapped_file.h"

#include "config/units.h"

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

MappedFile::MappedFile(TableBudget::Account& tables, JobStatus& status,
                       std::shared_ptr<OfferedFile> file, std::shared_ptr<Index> index,
                       DescriptorBudget::Ticket ticket)
    : tables_(tables),
      ticket_(std::move(ticket)),
      file_(std::move(file)),
      index_(std::move(index)),
      record_(index_->keep(status.record())) {
  record_->descriptors[1] = fd();
  tables.add(shared_table_bytes(bytes()));
}

MappedFile::~MappedFile() { tables_.remove(shared_table_bytes(bytes())); }

MappedFiles::MappedFiles(Timers& timers, FileAccess& access, Quota& quota,
                         TableBudget::Account& tables, JobStatus& status, KernelFileUsers& users,
                         ImageCatalog& images, std::function<void()> checked)
    : timers_(timers),
      access_(access),
      quota_(quota),
      tables_(tables),
      status_(status),
      users_(users),
      images_(images),
      left_indexes_(access, status, std::move(checked)) {}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// A local index that fits has one copy already, in the page cache, and spares no server.
void MappedFiles::offer(Offer offer, size_t bytes, bool wants_image, Decided done) {
  auto examined = [=, this, is_named = offer.is_named, reader = offer.reader,
                   done = std::move(done)](const auto& file) {
    const Wish wish{file, bytes, wants_image && file->bytes() >= kMinImageBytes, done};
    if (!file->why_not.empty()) return done({.paged = open(file, nullptr)});
    if (!(wish.wants_image && file->is_on_server) && try_to_leave(wish)) return;
    access_.open_index(file, is_named, lifetime_.guard([this, wish](const auto& index) {
      index ? page_index(wish, index) : leave_other(wish);
    }),
                       reader);
  };
  access_.examine(std::move(offer), lifetime_.guard(std::move(examined)));
}

void MappedFiles::page_index(const Wish& wish, const std::shared_ptr<Index>& index) {
  if (!wish.wants_image) return wish.done({.paged = open(wish.file, index)});
  const auto opened = [this, wish, index](const auto& image, std::string_view why_not) {
    if (!image && try_to_leave(wish)) return;
    if (!image)
      status_.note(
          fmt::format("each process has its own copy of {}: {}", wish.file->name, why_not));
    if (image && wish.file->is_on_server) images_.keep_warm(image);
    wish.done({.paged = open(wish.file, index), .image = image});
  };
  images_.open(*index, access_.user(), lifetime_.guard(opened));
}

void MappedFiles::leave_other(const Wish& wish) {
  if (try_to_leave(wish)) return;
  const OfferedFile& file = *wish.file;
  status_.note(
      fmt::format("{} could not be paged: it is no index, since {}", file.name, file.why_unsealed));
  if (file.bytes() >= kWorthSealingBytes) status_.note(sealing_advice(file));
  warn_of_overflow(wish);
  const auto unpaid = std::make_shared<KernelMappings::Mapping>(nullptr, wish.bytes);
  access_.close_after_use(wish.file,
                          lifetime_.guard([done = wish.done, unpaid] { done({.left = unpaid}); }));
}

// The report would come too late for a job that reads the disk all night. A locale does not fit
// beside a full heap either, so small files count only once they add up.
void MappedFiles::warn_of_overflow(const Wish& wish) {
  if (has_warned_) return;
  size_t& largest = overflows_[wish.file->id()];
  largest = std::max(largest, wish.bytes);
  size_t bytes = 0;
  for (const auto& [id, each] : overflows_) bytes += each;
  if (bytes < kWorthSealingBytes) return;
  has_warned_ = true;
  overflows_.clear();
  status_.warn(fmt::format(
      "This job has mapped {0} ({1}), which does not fit and is not paged, since {2}. If that file "
      "will not change, 'pagelend seal {0}' or 'pagelend run --index {0}' has it paged",
      wish.file->name, format_size(wish.file->bytes()), wish.file->why_unsealed));
}

bool MappedFiles::try_to_leave(const Wish& wish) {
  const auto left = wish.bytes > 0 ? leave(*wish.file, wish.bytes) : nullptr;
  if (!left) return false;
  // The program's descriptor has its locks, which must go as soon as the program closes it.
  auto answer = lifetime_.guard([this, wish, left](const std::shared_ptr<Index>& index) {
    const auto mapping = index && index->seal().has_digests()
                             ? LeftIndexes::tie(left, left_indexes_.watch(index))
                             : left;
    access_.close_after_use(
        wish.file, lifetime_.guard([done = wish.done, mapping] { done({.left = mapping}); }));
  });
  const bool may_watch =
      wish.file->shown_seal && !wish.file->is_on_server && access_.has_descriptors_to_spare();
  may_watch ? access_.open_index(wish.file, false, answer) : answer(nullptr);
  return true;
}
// NOLINTEND(*NewDeleteLeaks)

std::shared_ptr<KernelMappings::Mapping> MappedFiles::leave(const OfferedFile& file, size_t bytes) {
  const auto left = add_left({.device = file.status.st_dev,
                              .inode = file.status.st_ino,
                              .bytes = is_free_to_map(file.shown.get(), quota_) ? 0 : file.bytes()},
                             file.name);
  return left->add_mapping(bytes) ? std::make_shared<KernelMappings::Mapping>(left, bytes)
                                  : nullptr;
}

std::shared_ptr<KernelFile> MappedFiles::add_left(const kept::File& file, std::string_view name) {
  std::erase_if(left_, [](const auto& known) { return known.expired(); });
  for (const auto& known : left_) {
    if (auto left = known.lock(); left->is(file)) return left;
  }
  auto left = std::make_shared<KernelFile>(timers_, users_, quota_, status_.record(), file, name);
  left_.push_back(left);
  return left;
}

// An index whose mappings have all gone meanwhile is compared at once.
std::map<kept::Id, std::shared_ptr<KernelFile>> MappedFiles::inherit_left(
    const kept::Estate::Node& job) {
  std::map<kept::Id, std::shared_ptr<KernelFile>> left;
  for (const auto& file : job.all<kept::File>()) {
    if (file->descriptors[0] < 0) left[file.id()] = add_left(*file, file.text());
  }
  for (const auto& index : job.all<kept::LeftIndex>()) {
    const LeftIndexes::Use use = left_indexes_.inherit(index);
    for (auto& [id, file] : left) {
      if (file->is(*index.the<kept::File>())) file = LeftIndexes::tie(file, use);
    }
  }
  return left;
}

std::shared_ptr<MappedFile> MappedFiles::open(const std::shared_ptr<OfferedFile>& file,
                                              const std::shared_ptr<Index>& index) {
  const auto decline = [&](std::string_view reason) {
    status_.note(fmt::format("{} could not be paged: {}", file->name, reason));
    return nullptr;
  };
  if (!file->why_not.empty()) return decline(file->why_not);

  if (files_.size() >= sweep_at_) {
    std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * files_.size() + 64;
  }
  std::weak_ptr<MappedFile>& known = files_[{file->id(), index.get()}];
  if (auto mapped = known.lock()) return mapped;

  if (!tables_.has_plenty_for(shared_table_bytes(file->bytes()))) {
    return decline("the user's jobs have mapped more than a node of this size can track");
  }
  DescriptorBudget::Ticket ticket = access_.ticket_for(*file);
  if (!ticket) return decline("the user has too many files mapped on this node");
  auto mapped = std::make_shared<MappedFile>(tables_, status_, file, index, std::move(ticket));
  known = mapped;
  return mapped;
}

std::shared_ptr<MappedFile> MappedFiles::inherit(const kept::Found<kept::File>& earlier) {
  const std::shared_ptr<OfferedFile> file = access_.inherit(earlier);
  const auto index = access_.inherit_index(earlier);
  auto mapped =
      std::make_shared<MappedFile>(tables_, status_, file, index, access_.ticket_for(*file));
  files_[{file->id(), index.get()}] = mapped;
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
