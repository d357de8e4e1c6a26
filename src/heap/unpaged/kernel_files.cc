#include "heap/unpaged/kernel_files.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace pagelend::pager {
namespace {

/// A file that is read after this is an excess for a moment, so a program gets time to start.
constexpr Duration kTimeUntilTrim = 10s;

}  // namespace

// Only files in memory have seals of this kind. Reading a hole through a mapping would fill it.
bool is_free_to_map(int file, const Quota& quota) {
  struct stat status{};
  return !quota.counts_mappings() && fcntl(file, F_GET_SEALS) >= 0 && fstat(file, &status) == 0 &&
         status.st_blocks * S_BLKSIZE >= status.st_size;
}

KernelFile::KernelFile(Timers& timers, KernelFileUsers& users, Quota& quota, kept::Id job,
                       const kept::File& file, std::string_view name)
    : all_users_(users),
      users_(users.try_emplace({file.device, file.inode}).first),
      record_(job,
              {.descriptors = {-1, -1},
               .device = file.device,
               .inode = file.inode,
               .bytes = file.bytes},
              kept::tail_of(name)),
      name_(name),
      file_bytes_(file.bytes),
      quota_(quota),
      start_paying_(timers, [this] { payer().settle(); }),
      trim_(timers, [this] { stand_firm(); }) {
  reservation_.emplace(timers, quota, Reservation::Hooks{.revoke = [this] { stand_firm(); }});
  users_->second.push_back(this);
}

// The next job takes the charge over.
KernelFile::~KernelFile() {
  reservation_.reset();
  quota_.change_files(counted_, {});
  users_->second.remove(this);
  if (users_->second.empty()) {
    all_users_.erase(users_);
    return;
  }
  payer().count();
  payer().settle();
}

bool KernelFile::add_mapping(size_t bytes) {
  const size_t before = needed_pages();
  set_mapped(mapped_bytes_ + bytes);
  const bool fits =
      file_bytes_ == 0 || (quota_.can_charge_files() && payer().quota_.can_charge_files() &&
                           needed_pages() - before <= payer().quota_.spare());
  fits ? payer().settle() : set_mapped(mapped_bytes_ - bytes);
  return fits;
}

bool KernelFile::hold_whole() {
  set_mapped(touched_bytes_ = file_bytes_);
  if (!quota_.can_charge_files() || needed_pages() > quota_.room_for_firm()) return false;
  stand_firm();
  return true;
}

void KernelFile::inherit_mapping(size_t bytes) {
  set_mapped(mapped_bytes_ + bytes);
  start_paying_.soon();
}

void KernelFile::remove_mapping(size_t bytes) {
  set_mapped(mapped_bytes_ - bytes);
  payer().settle();
}

void KernelFile::set_mapped(size_t bytes) {
  mapped_bytes_ = bytes;
  count();
  payer().count();
}

void KernelFile::count() {
  const Quota::Files now{.mapped = std::min<uint64_t>(mapped_bytes_, file_bytes_) / kPageBytes,
                         .owed = this == &payer() ? needed_pages() : 0};
  quota_.change_files(std::exchange(counted_, now), now);
}

void KernelFile::add_touched(size_t bytes) {
  touched_bytes_ = std::min(touched_bytes_ + bytes, file_bytes_);
  if (payer().reservation_->is_firm()) payer().stand_firm();
}

size_t KernelFile::unpaid_bytes() const {
  const Reservation& paid = *payer().reservation_;
  return paid.is_firm() ? (needed_pages() - std::min(needed_pages(), paid.pages())) * kPageBytes
                        : 0;
}

size_t KernelFile::needed_pages() const {
  uint64_t mapped = 0;
  uint64_t size = 0;
  for (const KernelFile* user : users_->second) {
    mapped += user->mapped_bytes_;
    size = std::max(size, user->file_bytes_);
  }
  return (std::min(mapped, size) + kPageBytes - 1) / kPageBytes;
}

size_t KernelFile::touched_pages() const {
  uint64_t touched = 0;
  for (const KernelFile* user : users_->second) touched += user->touched_bytes_;
  return std::min<uint64_t>(needed_pages(), (touched + kPageBytes - 1) / kPageBytes);
}

// Hosted pages are dropped in slices, but far quicker than a job can fill their place.
void KernelFile::settle() {
  if (reservation_->is_firm()) return stand_firm();
  if (reservation_->is_growing()) return;
  const size_t pages = needed_pages();
  if (pages <= reservation_->pages()) return reservation_->shrink(reservation_->pages() - pages);
  reservation_->grow(pages - reservation_->pages(),
                     [this](bool grown) { grown ? settle() : stand_firm(); });
}

void KernelFile::stand_firm() {
  if (!reservation_->is_firm()) trim_.start_in(kTimeUntilTrim);
  reservation_->hold_firmly(trim_.running() ? needed_pages() : touched_pages());
}

}  // namespace pagelend::pager
