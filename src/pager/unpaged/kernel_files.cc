#include "pager/unpaged/kernel_files.h"

#include <fcntl.h>

namespace pagelend::pager {
namespace {

/// A stopped process cannot be taken over, and other jobs must not wait for it.
constexpr Duration kMaxTakeOver = 1s;
/// Paging a file and giving it back each hold the job's threads, and a writer often comes again.
constexpr Duration kPauseForWriter = 5s;
constexpr size_t kMaxParts = 16384;

bool is_due(const KernelMappings::Part& part) { return part.mapping->file->paged() != nullptr; }

}  // namespace

// Only files in memory have seals of this kind. Reading a hole through a mapping would fill it.
bool is_free_to_map(int file, const Quota& quota) {
  struct stat status{};
  return !quota.counts_mappings() && fcntl(file, F_GET_SEALS) >= 0 && fstat(file, &status) == 0 &&
         status.st_blocks * S_BLKSIZE >= status.st_size;
}

KernelFile::KernelFile(Timers& timers, KernelFileUsers& users, Quota& quota,
                       std::shared_ptr<OfferedFile> file, std::shared_ptr<void> descriptors)
    : all_users_(users),
      key_(file->status.st_dev, file->status.st_ino),
      file_(std::move(file)),
      file_bytes_(is_free_to_map(file_->shown.get(), quota) ? 0 : file_->bytes()),
      descriptors_(std::move(descriptors)),
      quota_(quota),
      take_over_(timers, [this] { take_over(); }),
      stop_paying_(timers, [this] { stop_paying(); }),
      start_paying_(timers, [this] { inherit_mapping(0); }) {
  reservation_.emplace(timers, quota, Reservation::Hooks{.revoke = [this] { revoke(); }});
  all_users_[key_].push_back(this);
}

KernelFile::~KernelFile() { stop_paying(); }

bool KernelFile::add_mapping(size_t bytes) {
  if (is_revoked_) return false;
  KernelFile& payer = *users().front();
  mapped_bytes_ += bytes;
  const size_t more = needed_pages() - std::min(needed_pages(), payer.reservation_->pages());
  const bool fits = std::min<uint64_t>(mapped_bytes_, file_bytes_) / kPageBytes <= quota_.limit() &&
                    !payer.is_revoked_ && more <= payer.quota_.spare();
  fits ? payer.settle() : void(mapped_bytes_ -= bytes);
  return fits;
}

void KernelFile::inherit_mapping(size_t bytes) {
  if (add_mapping(bytes)) return;
  mapped_bytes_ += bytes;
  revoke();
}

void KernelFile::take_over_mapping(size_t bytes) {
  mapped_bytes_ += bytes;
  start_paying_.soon();
}

void KernelFile::remove_mapping(size_t bytes) {
  mapped_bytes_ -= bytes;
  if (reservation_) users().front()->settle();
}

size_t KernelFile::needed_pages() {
  uint64_t mapped = 0;
  uint64_t size = 0;
  for (const KernelFile* user : users()) {
    mapped += user->mapped_bytes_;
    size = std::max(size, user->file_bytes_);
  }
  return (std::min(mapped, size) + kPageBytes - 1) / kPageBytes;
}

// Hosted pages are dropped in slices, but far quicker than a job can fill their place.
void KernelFile::settle() {
  if (reservation_->is_growing()) return;
  const size_t pages = needed_pages();
  if (pages <= reservation_->pages()) return reservation_->shrink(reservation_->pages() - pages);
  reservation_->grow(pages - reservation_->pages(), [this](bool grown) {
    if (grown) return settle();
    for (KernelFile* user : users()) user->revoke();
  });
}

void KernelFile::revoke() {
  if (std::exchange(is_revoked_, true)) return;
  take_over_.soon();
  stop_paying_.start_in(kMaxTakeOver);
}

void KernelFile::page_as(std::shared_ptr<MappedFile> paged) {
  paged_ = std::move(paged);
  awaits_writer_ = false;
  if (!paged_) stop_paying();
}

void KernelFile::await_writer() {
  page_as(nullptr);
  is_revoked_ = awaits_writer_ = true;
  take_over_.start_in(kPauseForWriter);
}

// The next job takes the charge over. If it has no room, its mappings must be paged too.
void KernelFile::stop_paying() {
  if (!reservation_) return;
  reservation_.reset();
  std::list<KernelFile*>& others = users();
  others.remove(this);
  others.empty() ? void(all_users_.erase(key_)) : others.front()->settle();
}

KernelMappings::KeptPart KernelMappings::keep(Part part) const {
  const kept::LeftMapping fields{part.range.start, part.range.end,
                                 part.mapping->file->record().id()};
  return {std::move(part), {owner_, fields}};
}

void KernelMappings::copy_from(const KernelMappings& parent) {
  for (const Part& part : parent.parts_) parts_.push_back(keep(part));
}

void KernelMappings::add(Range range, std::shared_ptr<Mapping> mapping) {
  erase(range);
  if (parts_.size() < kMaxParts) parts_.push_back(keep({range, std::move(mapping)}));
}

void KernelMappings::erase(Range range) {
  std::vector<KeptPart> left;
  for (const Part& part : parts_) {
    if (!part.range.overlaps(range)) continue;
    for (const Range side : {Range{part.range.start, range.start}, {range.end, part.range.end}}) {
      if (!side.empty() && parts_.size() < kMaxParts) left.push_back(keep({side, part.mapping}));
    }
  }
  std::erase_if(parts_, [&](const Part& part) { return part.range.overlaps(range); });
  std::ranges::move(left, std::back_inserter(parts_));
}

bool KernelMappings::has_due() const { return std::ranges::any_of(parts_, is_due); }

std::vector<std::shared_ptr<KernelMappings::KeptPart>> KernelMappings::take_due() {
  std::vector<std::shared_ptr<KeptPart>> due;
  for (KeptPart& part : std::exchange(parts_, {})) {
    if (is_due(part)) {
      due.push_back(std::make_shared<KeptPart>(std::move(part)));
    } else {
      parts_.push_back(std::move(part));
    }
  }
  return due;
}

size_t KernelMappings::bytes() const {
  size_t bytes = 0;
  for (const Part& part : parts_) {
    if (!part.mapping->file->awaits_writer()) bytes += part.range.bytes();
  }
  return bytes;
}

bool KernelMappings::any_has_writer() const {
  return std::ranges::any_of(parts_,
                             [](const Part& part) { return part.mapping->file->awaits_writer(); });
}

}  // namespace pagelend::pager
