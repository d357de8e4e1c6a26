#include "agent/evicting/staging.h"

#include <cpuid.h>
#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

#include <bitset>
#include <cstring>
#include <utility>

#include "abi/sketch.h"
#include "abi/userfaultfd.h"
#include "agent/attaching/link.h"
#include "agent/hooks/unwatched.h"

namespace pagelend::agent {
namespace {

using Fate = Victim::Fate;
using Task = job::Order::Task;

constexpr size_t kAllHalves = sizeof(Process::staging) / kOsPageBytes;
/// What an ordinary user's pipe can hold.
constexpr size_t kMostInPart = 256;
/// Each takes about a millisecond. What they have not cleared of suspicion is put back.
constexpr int kMaxMigrations = 18;

uintptr_t address_of(const std::byte* bytes) { return reinterpret_cast<uintptr_t>(bytes); }

Range all_staging() {
  return moves_lose_watch() ? job::kRemapStaging
                            : pages_at(address_of(process->staging), sizeof process->staging);
}

// A swapped page keeps its frame for as long as anything refers to it.
bool has_frame(uintptr_t half) {
  unsigned char resident = 1;
  sys(SYS_mincore, half, kOsPageBytes, &resident);
  return (resident & 1U) != 0;
}

using Halves = std::bitset<kAllHalves>;

// Its caller is recursive, and the stack has no room for the entries at each depth.
[[gnu::noinline]] Halves swapped_with_frame(const PageMap& page_map, Range range) {
  uint64_t entries[kAllHalves] = {};
  page_map.read(range, entries);
  Halves found;
  for (size_t i = 0; i < range.bytes() / kOsPageBytes; ++i)
    found[i] = PageMap::is_swapped(entries[i]) && has_frame(range.start + i * kOsPageBytes);
  return found;
}

bool machine_has_swap() {
  struct sysinfo machine = {};
  return failed(sys(SYS_sysinfo, &machine)) || machine.totalswap > 0;
}

// A move needs its target to be watched by the node, and advice on such memory waits for the node.
bool watch(int userfaultfd) {
  uffdio_register request{.range = {all_staging().start, all_staging().bytes()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  return !failed(sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &request));
}

// It wakes whoever waits for an empty place.
void unwatch(int userfaultfd) {
  uffdio_range range{all_staging().start, all_staging().bytes()};
  sys(SYS_ioctl, userfaultfd, UFFDIO_UNREGISTER, &range);
}

// Nothing watches the area in between.
bool hand_over(int from, int to) {
  unwatch(from);
  return watch(to);
}

// A new page waits in a queue of the processor that filled it, which is a reference too. The kernel
// empties those queues before it moves pages to another NUMA node, even if there are none to move.
void empty_page_queues() {
  const int nodes[1] = {};
  sys(SYS_move_pages, 0, 0, nullptr, nodes, nullptr, 0);
}

// The kernel moves each page to a new frame, and fails if anything else refers to the old one.
long migrate(Range range, unsigned flags) {
  return sys(SYS_mbind, range.start, range.bytes(), MPOL_LOCAL, nullptr, 0, flags);
}

// A policy for only a part would split the mapping, and a move cannot cross mappings.
bool allow_migration() { return !failed(migrate(all_staging(), 0)); }

void allow_every_key() {
  unsigned unused = 0;
  unsigned features = 0;
  if (__get_cpuid_count(7, 0, &unused, &unused, &features, &unused) != 0 &&
      (features & bit_OSPKE) != 0) {
    asm volatile("wrpkru" : : "a"(0), "c"(0), "d"(0) : "memory");
  }
}

long move(int userfaultfd, Range from, uintptr_t to) {
  MoveRequest request{
      .to = to, .from = from.start, .bytes = from.bytes(), .mode = kMoveWithoutWaking};
  const long result = sys(SYS_ioctl, userfaultfd, kMoveIoctl, &request);
  return request.moved > 0 ? request.moved : result;
}

/// The longest stretch of the staging area that the first of them take up.
Range first_stretch(std::span<Victim*> halves) {
  Range stretch = pages_at(address_of(halves.front()->staged), 0);
  for (const Victim* half : halves) {
    if (address_of(half->staged) != stretch.end) break;
    stretch.end += kOsPageBytes;
  }
  return stretch;
}

// MADV_FREE forgets earlier writes, so the copy must come after it. The pipe's references keep the
// kernel from reclaiming a page in between.
bool free_and_copy(std::span<Victim*> dirty, const int (&pipe)[2]) {
  while (!dirty.empty()) {
    const iovec from{dirty.front()->staged, first_stretch(dirty).bytes()};
    const long held = sys(SYS_vmsplice, pipe[1], &from, 1, SPLICE_F_NONBLOCK);
    if (held <= 0) return false;
    advise(pages_at(address_of(dirty.front()->staged), held), MADV_FREE);
    iovec to[kMostInPart];
    const size_t count = held / kOsPageBytes;
    for (size_t i = 0; i < count; ++i) to[i] = {dirty[i]->copy(), kOsPageBytes};
    if (sys(SYS_readv, pipe[0], to, count) != held) return false;
    dirty = dirty.subspan(count);
  }
  return true;
}

// A lasting pipe in each of many processes would use up their user's quota for pipes.
bool free_and_copy(std::span<Victim*> dirty) {
  int pipe[2] = {-1, -1};
  sys(SYS_pipe2, pipe, O_CLOEXEC);
  sys(SYS_fcntl, pipe[0], F_SETPIPE_SZ, dirty.size() * kOsPageBytes);
  const bool copied = free_and_copy(dirty, pipe);
  for (const int end : pipe) sys(SYS_close, end);
  return copied;
}

void sketch_copies(std::span<Victim*> dirty) {
  using job::Sketching;
  Sketching& sketching = process->control->sketching;
  for (size_t i = 1; i < dirty.size() && sketching.way != Sketching::Way::none; ++i) {
    job::Order& order = *dirty[i]->order;
    if (dirty[i - 1]->order != &order) continue;
    sketching.results[order.offset / kPageBytes] = std::bit_cast<Sketching::Result>(Sketcher::under(
        sketching.key.data(), dirty[i - 1]->copy(), sketching.way == Sketching::Way::by_blocks));
    order.is_sketched = 1;
  }
}

}  // namespace

bool touch(uintptr_t half) {
  uint32_t unawaited = 0;
  return sys(SYS_futex, &unawaited, FUTEX_WAKE_OP_PRIVATE, 0, 0, half,
             FUTEX_OP(FUTEX_OP_OR, 0, FUTEX_OP_CMP_EQ, 0)) != -EFAULT;
}

std::byte* Victim::copy() const {
  order->is_sketched = 0;
  return &process->control->buffer[order->offset + (address - order->range.start)];
}

Staging::Staging(int userfaultfd, int guard) : userfaultfd_(userfaultfd), guard_(guard) {
  allow_every_key();
  if (moves_lose_watch()) remapping_.emplace(userfaultfd, guard, page_map_);
}

Staging::Zone Staging::zone_of(const Victim& victim) {
  if (victim.order->task == Task::take_dirty) return kDirty;
  return victim.order->of_file != 0 ? kOfFiles : kClean;
}

bool Staging::are_neighbours(const Victim& earlier, const Victim& later) {
  return later.address == earlier.range().end && zone_of(later) == zone_of(earlier) &&
         !starts_stripe(later.address);
}

// The kernel unmaps a page for swapping even if it still refers to it. MADV_FREE and mbind take no
// notice of such a page, and older kernels go wrong when they map one that has been moved.
void Staging::swap_in(Range range, bool from_device) const {
  if (!has_swap_) return;
  uint64_t entries[kAllHalves];
  const bool known = page_map_.read(range, entries);
  for (size_t i = 0; i < range.bytes() / kOsPageBytes; ++i) {
    const uintptr_t half = range.start + i * kOsPageBytes;
    if (!known || (PageMap::is_swapped(entries[i]) && (from_device || has_frame(half))))
      touch(half);
  }
}

// A move holds the lock of a page table while it waits for other cores, so shares lie far apart.
void Staging::begin(std::span<Victim> victims) {
  has_swap_ = machine_has_swap();
  hole_ = 0;
  if (remapping_) remapping_->begin();
  if (lacks_migration_ && victims.size() == kAllHalves) {
    for (Victim& victim : victims.last(2)) {
      if (victim.fate == Fate::untried) victim.fate = Fate::busy;
    }
  }
  const Shares shares(victims);
  const size_t gap = (kAllHalves - victims.size()) / shares.size() * kOsPageBytes;
  spare_ = all_staging().start - gap;
  for (size_t share = 0; share < shares.size(); ++share) {
    spare_ += gap;
    for (const Zone zone : {kDirty, kClean, kOfFiles}) {
      of_files_[share].start = spare_;
      for (Victim& victim : shares[share]) {
        if (victim.fate != Fate::untried || zone_of(victim) != zone) continue;
        victim.place = (spare_ - all_staging().start) / kOsPageBytes;
        spare_ += kOsPageBytes;
      }
    }
    of_files_[share].end = spare_;
  }
}

long Staging::take(std::span<Victim> run, Place place) {
  const Range from{run.front().address, run.back().range().end};
  swap_in(from, std::ranges::any_of(
                    run, [](const Victim& victim) { return victim.order->task != Task::drop; }));
  uintptr_t to = all_staging().start + run.front().place * kOsPageBytes;
  long bytes = remapping_ ? remapping_->take(from, to) : move(userfaultfd_, from, to);
  // A place in which a reader has left a page is passed over.
  for (; bytes == -EEXIST && place == Place::any; spare_ += from.bytes()) {
    littered_ = true;
    if (spare_ + from.bytes() > all_staging().end) break;
    to = spare_;
    bytes = move(userfaultfd_, from, to);
  }
  const std::span taken = run.first(std::max(bytes, 0L) / kOsPageBytes);
  if (bytes < 0) return bytes == -EEXIST ? -EAGAIN : bytes;
  for (Victim& victim : taken) {
    victim.staged = reinterpret_cast<std::byte*>(std::exchange(to, to + kOsPageBytes));
    victim.fate = Fate::staged;
  }
  return std::ssize(taken);
}

void Staging::begin_release(std::span<Victim> victims) {
  // Without access they can be neither checked nor copied.
  if (remapping_ && !remapping_->sort_out(victims, !kernel_users_.has_merged_pages()))
    end_job("the kernel refuses access to a process's pages on their way out; see ulimit -d");
  for (Victim& victim : victims) {
    if (victim.fate != Fate::staged) continue;
    if (victim.order->task == Task::copy_and_drop) {
      std::memcpy(victim.copy(), victim.staged, kOsPageBytes);
    }
    // Nobody can write to a page of a file, so its holder misses nothing.
    if (zone_of(victim) == kOfFiles) victim.fate = Fate::gone;
  }
}

void Staging::release(std::span<Victim> victims) {
  const auto any_in = [&](Zone zone) {
    return std::ranges::any_of(victims, [&](const Victim& victim) {
      return victim.fate == Fate::staged && zone_of(victim) == zone;
    });
  };
  if (!any_in(kDirty) && !any_in(kClean) && !any_in(kOfFiles)) return;
  begin_release(victims);
  // A clean page that may have lost its write protection is put back, and so becomes dirty.
  const bool trusts_clean = any_in(kClean) && !kernel_users_.has_merged_pages();
  if (!trusts_clean && any_in(kClean)) process->control->distrusts_clean_pages = 1;
  if (remapping_) return release_remapped(victims, trusts_clean);

  // MADV_FREE drops a page that has just been unmapped for swapping, whoever refers to it.
  const bool reclaims_dirty = !has_swap_ && any_in(kDirty) && !kernel_users_.may_write_unmarked();
  for (const bool again : {false, true}) {
    const bool dirty = reclaims_dirty && !lacks_pipe_ && any_in(kDirty);
    const bool clean = !has_swap_ && trusts_clean && any_in(kClean);
    if (!dirty && !clean) break;
    if (again) empty_page_queues();
    release_by_reclaim(victims, dirty, clean);
  }
  littered_ |= any_in(kDirty) || any_in(kClean);
  if (has_swap_ && trusts_clean) release_intact(victims, kClean);
  if ((!reclaims_dirty || lacks_pipe_) && any_in(kDirty)) release_intact(victims, kDirty);
}

// A pinned page is staged too, and its writer need not mark it. So a migration must show that
// nothing refers to a dirty one before it is copied. But mbind passes over some in silence: a part
// of a huge page that has lost its first, or one that a fork has just shared. Reclaiming finds
// those.
void Staging::release_remapped(std::span<Victim> victims, bool trusts_clean) {
  // This advice splits huge pages.
  advise(all_staging(), MADV_COLD);
  release_by_migration(victims, kDirty);
  if (has_swap_ && trusts_clean) release_by_migration(victims, kClean);
  const auto is_left = [&](const Victim& victim) {
    return victim.fate == Fate::staged && !victim.is_suspect;
  };
  for (const bool again : {false, true}) {
    if (std::ranges::none_of(victims, is_left)) break;
    if (again) empty_page_queues();
    release_by_reclaim(victims, !lacks_pipe_, trusts_clean);
  }
  for (Victim& victim : victims) {
    if (!lacks_pipe_ || !is_left(victim) || zone_of(victim) != kDirty) continue;
    std::memcpy(victim.copy(), victim.staged, kOsPageBytes);
    victim.fate = Fate::gone;
  }
}

void Staging::release_intact(std::span<Victim> victims, Zone zone) {
  if (!allow_migration() && !std::exchange(lacks_migration_, true))
    note("its pages leave slowly, since its sandbox forbids mbind (Docker: --cap-add SYS_NICE)");
  if (lacks_migration_) release_by_counting(victims, zone);
  release_by_migration(victims, zone);
}

// MADV_FREE marks a page as clean, and MADV_PAGEOUT then frees it only if it still is and nothing
// else refers to it. So a write that comes after the copy keeps the page, if its writer marks it.
// Another thread's pages may lie between ours.
bool Staging::reclaim(std::span<Victim> part, Zone zone) const {
  Victim* room[kMostInPart];
  size_t count = 0;
  for (Victim& victim : part) {
    if (victim.fate == Fate::staged && zone_of(victim) == zone && !victim.is_suspect)
      room[count++] = &victim;
  }
  const bool copies = zone == kDirty && count > 0;
  const bool may_go = !copies || free_and_copy({room, count});
  if (copies && may_go) sketch_copies({room, count});
  for (std::span rest(room, count); !rest.empty();) {
    const Range stretch = first_stretch(rest);
    if (zone == kClean) advise(stretch, MADV_FREE);
    if (may_go) advise(stretch, MADV_PAGEOUT);
    uint64_t entries[kMostInPart];
    const bool known = may_go && page_map_.read(stretch, entries);
    for (const uint64_t& entry : std::span(entries, stretch.bytes() / kOsPageBytes)) {
      Victim& victim = *rest.front();
      const bool freed = known && !PageMap::has_content(entry);
      if (freed || !touch(address_of(victim.staged))) victim.fate = Fate::gone;
      rest = rest.subspan(1);
    }
  }
  return may_go;
}

void Staging::release_by_reclaim(std::span<Victim> victims, bool dirty, bool clean) {
  if (!remapping_ && !hand_over(userfaultfd_, guard_)) return void(hand_over(guard_, userfaultfd_));
  for (Range& places : of_files_) {
    if (!places.empty()) advise(std::exchange(places, {}), MADV_DONTNEED);
  }
  Shares(victims).visit_at_once([&](std::span<Victim> share) {
    for (size_t done = 0; done < share.size(); done += kMostInPart) {
      const std::span part = share.subspan(done, std::min(kMostInPart, share.size() - done));
      if (dirty && !reclaim(part, kDirty)) lacks_pipe_ = true;
      if (clean) reclaim(part, kClean);
    }
  });
  // Each victim has now been freed, or touched so that it cannot be.
  if (!remapping_) hand_over(guard_, userfaultfd_);
}

// This is several times slower than reclaiming, but the copy comes after the last reference has
// gone. A child that is forked before a page is back gets that copy.
void Staging::release_by_migration(std::span<Victim> victims, Zone zone) const {
  const auto is_wanted = [zone](const Victim& victim) {
    return victim.fate == Fate::staged && zone_of(victim) == zone;
  };
  for (Victim& victim : victims) victim.is_suspect |= is_wanted(victim);
  // Remapping puts a few pages back sooner than it could search them.
  const int calls =
      remapping_ ? std::min<int>(kMaxMigrations, std::ssize(victims) / 8) : kMaxMigrations;
  if (!lacks_migration_ && !migrates(victims, zone)) search_by_migration(victims, zone, calls);
  for (Victim& victim : victims) {
    if (!is_wanted(victim) || (remapping_ && !victim.is_suspect)) continue;
    if (zone == kDirty) std::memcpy(victim.copy(), victim.staged, kOsPageBytes);
    if (!remapping_ && !std::exchange(victim.is_suspect, false)) victim.fate = Fate::gone;
  }
}

// The kernel does not say which page it could not migrate, so the search halves the victims.
void Staging::search_by_migration(std::span<Victim> victims, Zone zone, int calls) const {
  if (calls < 2 || victims.size() < 2) return;
  const std::span low = victims.first(victims.size() / 2);
  const std::span high = victims.subspan(low.size());
  const bool is_low = !migrates(low, zone);
  const bool is_high = !migrates(high, zone);
  calls = (calls - 2) / (is_low && is_high ? 2 : 1);
  if (is_low) search_by_migration(low, zone, calls);
  if (is_high) search_by_migration(high, zone, calls);
}

bool Staging::migrates(std::span<Victim> victims, Zone zone) const {
  const auto is_wanted = [zone](const Victim& victim) {
    return victim.fate == Fate::staged && zone_of(victim) == zone;
  };
  Range range{UINTPTR_MAX, 0};
  for (const Victim& victim : victims) {
    if (!is_wanted(victim)) continue;
    range = {std::min(range.start, address_of(victim.staged)),
             std::max(range.end, address_of(victim.staged) + kOsPageBytes)};
  }
  if (range.empty()) return true;
  swap_in(range, false);
  if (failed(migrate(range, MPOL_MF_MOVE | MPOL_MF_STRICT))) return false;
  // Only this thread maps a staged page again, so one that is mapped now was not passed over.
  const Halves passed_over = has_swap_ ? swapped_with_frame(page_map_, range) : Halves();
  for (Victim& victim : victims) {
    if (is_wanted(victim))
      victim.is_suspect = passed_over[(address_of(victim.staged) - range.start) / kOsPageBytes];
  }
  return true;
}

// This is slower still, since it takes one half at a time. Under the guard, no event fails a move.
void Staging::release_by_counting(std::span<Victim> victims, Zone zone) {
  if (hole_ == 0 && spare_ < all_staging().end)
    hole_ = std::exchange(spare_, spare_ + kOsPageBytes);
  if (hole_ == 0) return;
  if (hand_over(userfaultfd_, guard_)) {
    advise(pages_at(hole_, kOsPageBytes), MADV_DONTNEED);
    const Ballast ballast;
    for (Victim& victim : victims) {
      if (victim.fate != Fate::staged || zone_of(victim) != zone) continue;
      const std::optional<bool> is_alone = is_unreferenced(victim, ballast);
      if (!is_alone) break;
      if (!*is_alone) continue;
      if (zone == kDirty) std::memcpy(victim.copy(), victim.staged, kOsPageBytes);
      victim.fate = Fate::gone;
    }
  }
  hand_over(guard_, userfaultfd_);
}

// A move that passes proves nothing unless one more reference then fails it: the kernel might count
// otherwise, and does not look at a page that it has unmapped for swapping, or at its page of
// zeros.
std::optional<bool> Staging::is_unreferenced(Victim& victim, const Ballast& ballast) {
  touch(address_of(victim.staged));
  // Any such advice empties this processor's queue, in which a page that the touch has made waits.
  advise(pages_at(hole_, kOsPageBytes), MADV_COLD);
  std::optional<bool> is_alone;
  if (ballast.load(victim.staged))
    is_alone = !failed(move_to_hole(victim)) && ballast.add_one() && move_to_hole(victim) == -EBUSY;
  ballast.unload();
  return is_alone;
}

long Staging::move_to_hole(Victim& victim) {
  const uintptr_t from = address_of(victim.staged);
  const long result = move(guard_, pages_at(from, kOsPageBytes), hole_);
  if (!failed(result)) victim.staged = reinterpret_cast<std::byte*>(std::exchange(hole_, from));
  return result;
}

// The kernel moves no page between memory that is locked and memory that is not.
long Staging::put_back_to_locked(const Victim& victim) const {
  sys(SYS_mlock2, victim.staged, kOsPageBytes, MLOCK_ONFAULT);
  const long result = put_back(victim);
  sys(SYS_munlock, victim.staged, kOsPageBytes);
  return result;
}

// A page that was read while it was on its way to swap counts as shared, until it is written.
long Staging::put_back(const Victim& victim) const {
  if (remapping_) return remapping_->put_back(address_of(victim.staged), victim.range());
  constexpr int kMaxTries = 100;
  const Range from = pages_at(address_of(victim.staged), kOsPageBytes);
  for (int tries = 1;; ++tries) {
    if (has_swap_) touch(from.start);
    const long moved = move(userfaultfd_at(victim.address, userfaultfd_), from, victim.address);
    if (moved != -EBUSY || !has_swap_ || tries == kMaxTries) return std::min(0L, moved);
  }
}

long Staging::put_back_at_once(std::span<const Victim> run) const {
  const Range range{run.front().address, run.back().range().end};
  if (!remapping_ || run.back().staged + kOsPageBytes != run.front().staged + range.bytes())
    return -ENOENT;
  return remapping_->put_back(address_of(run.front().staged), range);
}

void Staging::turn_readers_away() const {
  constexpr timespec kPause{.tv_nsec = 100'000};
  hand_over(userfaultfd_, guard_);
  sys(SYS_nanosleep, &kPause, nullptr);
  hand_over(guard_, userfaultfd_);
}

// Each change of registration holds up all of the process's faults and installs.
void Staging::clear() {
  if (remapping_) return remapping_->clear();
  if (std::exchange(littered_, false) || !std::ranges::all_of(of_files_, &Range::empty)) {
    unwatch(userfaultfd_);
    advise(all_staging(), MADV_DONTNEED);
    watch(userfaultfd_);
  }
  std::ranges::fill(of_files_, Range{});
}

bool Staging::protect(int protection, int key) const {
  const Range all = all_staging();
  return !failed(
      sys(key < 0 ? SYS_mprotect : SYS_pkey_mprotect, all.start, all.bytes(), protection, key));
}

}  // namespace pagelend::agent
