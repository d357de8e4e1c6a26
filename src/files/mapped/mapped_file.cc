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

MappedFile::MappedFile(Timers& timers, FileAccess& access, TableBudget::Account& tables,
                       JobStatus& status, std::shared_ptr<OfferedFile> file,
                       std::shared_ptr<Index> index, DescriptorBudget::Ticket ticket,
                       RecentFiles& recent, const FileHooks& hooks,
                       const std::optional<kept::Estate::Node>& earlier)
    : tables_(tables),
      status_(status),
      ticket_(std::move(ticket)),
      file_(std::move(file)),
      index_(std::move(index)),
      writer_appeared_(
          timers,
          [this, &hooks] {
            if (may_have_changed()) return status_.fail(unseen_change_of(name()));
            status_.note(fmt::format("{} went back to the kernel: it got a writer", name()));
            hooks.writer_appeared();
          }),
      overdue_(timers,
               [this] {
                 status_.fail(fmt::format(
                     "{} is about to be written, and is mapped by a process of the job that is "
                     "stopped or has no agent",
                     file_->name));
               }),
      record_(index_ ? index_->keep(status.record()) : keep_file(status.record(), *file_)),
      recent_(recent) {
  if (index_) {
    record_->descriptors[1] = fd();
    tables.add(shared_table_bytes(bytes()));
    return;
  }
  lease_.emplace(access.leases(), *file_, [this] { on_writer(); });
  if (const std::string& why = access.leases().gate().failure(); !why.empty()) status_.note(why);
  hooks.leased();
  unsealed_ = recent.open(file_, {record_.id(), earlier});
}

MappedFile::~MappedFile() {
  note_if_unsealed();
  if (index_) tables_.remove(shared_table_bytes(bytes()));
  if (unsealed_ && !is_wanted()) recent_.close(std::move(unsealed_), *file_);
}

void MappedFile::drop_lease() {
  writer_appeared_.cancel();
  overdue_.cancel();
  // Whoever found the record without the lease would take the file for changed.
  if (lease_) record_.set_owner(kept::kNobody);
  lease_.reset();
}

void MappedFile::note_if_unsealed() const {
  // Only an earlier daemon may have looked for a seal.
  if (is_sealed() || file_->why_unsealed.empty()) return;
  if (bytes() < kWorthSealingBytes || disk_reads * kPageBytes < bytes() / 8) return;
  status_.note(sealing_advice(*file_));
}

// Should the daemon stall, the holder ends the job a little later.
void MappedFile::on_writer() {
  const Time now = Time::clock::now();
  const Duration ninth = lease_break_time() / 9;
  // A writer may have waited for an earlier daemon too.
  const Time arrival = writers_arrival(file_->content.get(), now);
  overdue_.start_at(std::min(now + 4 * ninth, arrival + 8 * ninth));
  writer_appeared_.soon();
}

MappedFiles::MappedFiles(Timers& timers, FileAccess& access, Quota& quota,
                         TableBudget::Account& tables, JobStatus& status, KernelFileUsers& users,
                         ImageCatalog& images, RecentFiles& recent, FileHooks hooks)
    : timers_(timers),
      access_(access),
      quota_(quota),
      tables_(tables),
      status_(status),
      users_(users),
      images_(images),
      hooks_(std::move(hooks)),
      recent_(recent) {}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// A local index that fits has one copy already, in the page cache, and spares no server.
void MappedFiles::offer(Offer offer, size_t bytes, bool wants_image, Decided done) {
  auto examined = [=, this, is_named = offer.is_named, reader = offer.reader,
                   done = std::move(done)](const auto& file) {
    const Wish wish{file, bytes, wants_image && file->bytes() >= kMinImageBytes, done};
    if (!file->why_not.empty()) return done({.paged = open(file, nullptr)});
    if (!(wish.wants_image && file->is_on_server) && try_to_leave(wish)) return;
    access_.open_index(file, is_named, lifetime_.guard([this, wish](const auto& index) {
      index ? page_index(wish, index) : page_other(wish);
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

void MappedFiles::page_other(const Wish& wish) {
  if (try_to_leave(wish)) return;
  access_.lease(wish.file, lifetime_.guard([this, done = wish.done](const auto& file) {
    done({.paged = open(file, nullptr)});
  }));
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
  if (auto mapped = known.lock())
    return mapped->is_wanted() ? decline(file->why_not = OfferedFile::kHasWriter) : mapped;

  const size_t table_bytes =
      index ? shared_table_bytes(file->bytes()) : UnsealedPages::table_bytes_for(file->bytes());
  if (!tables_.has_plenty_for(table_bytes)) recent_.clear();
  if (!tables_.has_plenty_for(table_bytes)) {
    return decline("the user's jobs have mapped more than a node of this size can track");
  }
  DescriptorBudget::Ticket ticket = access_.ticket_for(*file);
  if (!ticket) return decline("the user has too many files mapped on this node");
  try {
    auto mapped = share(std::make_unique<MappedFile>(timers_, access_, tables_, status_, file,
                                                     index, std::move(ticket), recent_, hooks_));
    known = mapped;
    return mapped;
  } catch (const std::system_error&) {
    return decline(file->why_not = OfferedFile::kHasWriter);
  }
}

std::shared_ptr<MappedFile> MappedFiles::inherit(const kept::Found<kept::File>& earlier) try {
  std::shared_ptr<OfferedFile> file = access_.inherit(earlier);
  const auto index = file->is_leased ? nullptr : access_.inherit_index(earlier);
  auto mapped =
      share(std::make_unique<MappedFile>(timers_, access_, tables_, status_, file, index,
                                         access_.ticket_for(*file), recent_, hooks_, earlier));
  files_[{file->id(), index.get()}] = mapped;
  return mapped;
} catch (const std::system_error&) {
  throw std::runtime_error(unseen_change_of(earlier.text()));
}

// The last pointer goes in the middle of a change to a process's tables, where no job can be ended.
std::shared_ptr<MappedFile> MappedFiles::share(std::unique_ptr<MappedFile> file) {
  return {file.release(), [this](MappedFile* unused) {
            std::unique_ptr<MappedFile> last(unused);
            if (!last->may_have_changed()) return;
            changed_.push_back(std::move(last));
            end_job_.soon();
          }};
}

void MappedFiles::end_job_if_changed() {
  if (const auto changed = std::exchange(changed_, {}); !changed.empty())
    return status_.fail(unseen_change_of(changed.front()->name()));
  for (const auto& [id, known] : files_) {
    const auto mapped = known.lock();
    if (mapped && mapped->may_have_changed()) return status_.fail(unseen_change_of(mapped->name()));
  }
}

void MappedFiles::drop_leases() {
  note_unsealed();
  for (const auto& [id, known] : std::exchange(files_, {})) {
    if (const auto mapped = known.lock()) mapped->drop_lease();
  }
}

void MappedFiles::note_unsealed() const {
  for (const auto& [id, known] : files_) {
    if (const auto mapped = known.lock()) mapped->note_if_unsealed();
  }
}

size_t MappedFiles::lent_pages() const {
  size_t pages = 0;
  for (const auto& [id, known] : files_) {
    if (const auto mapped = known.lock()) pages += mapped->pages().lent_pages();
  }
  return pages;
}

}  // namespace pagelend::pager
