#include "agent/evicting/remapping.h"

#include <linux/mempolicy.h>
#include <linux/userfaultfd.h>

#include "agent/attaching/lanes.h"
#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/evicting/eviction.h"
#include "agent/filter/filters.h"
#include "agent/hooks/marks.h"

namespace pagelend::agent {
namespace {

using Fate = Victim::Fate;
using Return = job::Remapping::Return;
using job::kRemapStaging;

constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;

/// A forked child inherits both the staging area and this.
constinit bool is_mapped = false;

bool fill(Range range, int how = MAP_FIXED) {
  return map_at(range.start, range.bytes(), PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | how) ==
         static_cast<long>(range.start);
}

bool watch(int userfaultfd, Range range, uint64_t more_modes = 0) {
  uffdio_register request{.range = {range.start, range.bytes()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | more_modes};
  return !failed(sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &request));
}

void call_on(int userfaultfd, unsigned long request, Range range) {
  uffdio_range argument{range.start, range.bytes()};
  sys(SYS_ioctl, userfaultfd, request, &argument);
}

// The request does nothing, and says ENOENT unless one watched mapping has the whole range.
long probe(int userfaultfd, Range range) {
  uffdio_continue nothing{.range = {range.start, range.bytes()}};
  return sys(SYS_ioctl, userfaultfd, UFFDIO_CONTINUE, &nothing);
}

bool has_several_threads() {
  return without_crew([] { return long{count_threads()}; }) != 2;
}

// The kernel takes the nearest gap that fits, so it stays around its first choices.
bool may_kernel_choose(Range range) {
  constexpr uintptr_t kReach = uintptr_t{8} << 40U;
  const auto chosen = reinterpret_cast<uintptr_t>(process);
  return range.overlaps({chosen - std::min(chosen, kReach), chosen + kReach});
}

// The check has changed both. Without them, the pages would not join their mapping again either.
bool make_like(Range staged, uintptr_t model) {
  uint64_t nodes[16] = {};
  constexpr size_t kBits = 8 * sizeof nodes;
  int policy = MPOL_DEFAULT;
  sys(SYS_get_mempolicy, &policy, nodes, kBits, model, MPOL_F_ADDR);
  sys(SYS_mbind, staged.start, staged.bytes(), policy, nodes, kBits, 0);
  // Without /proc, nothing else tells of the protection.
  long result = -ENOENT;
  for_each_mapping([&](const OwnMapping& mapping) {
    if (mapping.range.contains(model))
      result = sys(SYS_mprotect, staged.start, staged.bytes(), mapping.protection);
    return mapping.range.end <= model;
  });
  return !failed(result);
}

}  // namespace

// A fork may have copied the pages of a batch.
Remapping::Remapping(int userfaultfd, int guard, const PageMap& page_map)
    : userfaultfd_(userfaultfd), guard_(guard), page_map_(page_map) {
  if (is_mapped) clear();
}

const char* Remapping::prepare() {
  is_mapped = is_mapped || fill(kRemapStaging, MAP_FIXED_NOREPLACE);
  if (!is_mapped)
    return "it must be paged out, and has no address space left; see ulimit -v and -d";
  // It is about no address, and so changes nothing.
  if (failed(sys(SYS_mbind, 0, 0, MPOL_LOCAL, nullptr, 0, 0))) {
    return "it must be paged out, which on this kernel takes mbind, and its sandbox forbids that "
           "(Docker: --cap-add SYS_NICE)";
  }
  return nullptr;
}

void Remapping::begin() { spares_kernels_addresses_ = makes_raw_calls && has_several_threads(); }

long Remapping::take(Range from, uintptr_t to) {
  if (const long error = probe_paged(from)) return error;
  // mremap would unlock the mapping.
  if ((spares_kernels_addresses_ && may_kernel_choose(from)) || is_any_locked(from)) return -EBUSY;
  const long result =
      pass_filter(SYS_mremap, from.start, from.bytes(), from.bytes(), kMove | MREMAP_DONTUNMAP, to);
  if (failed(result)) {
    fill(pages_at(to, from.bytes()));
    // A raw call has come between.
    return result == -EFAULT ? -EAGAIN : -EPERM;
  }
  if (!(job::is_in_arena(from) && is_arena_guarded()) && is_stranger(from, to))
    has_taken_a_stranger_ = true;
  return static_cast<long>(from.bytes());
}

long Remapping::probe_paged(Range range) const {
  const long error = probe(userfaultfd_at(range.start, userfaultfd_), range);
  return error == -EAGAIN || error == -ENOENT ? error : 0;
}

// Whoever has unmapped the victims still waits for the node. So only another thread can have
// touched new memory there, and the guard can watch only what no other userfaultfd does.
bool Remapping::is_stranger(Range from, uintptr_t to) const {
  if (!has_unread_event(userfaultfd_) || !has_several_threads()) return false;
  unsigned char is_resident[kRemapStaging.bytes() / kOsPageBytes] = {};
  sys(SYS_mincore, to, from.bytes(), is_resident);
  if (std::ranges::count(is_resident, 1) == 0 || !watch(guard_, from)) return false;
  call_on(guard_, UFFDIO_UNREGISTER, from);
  return true;
}

// A clean page that is shared has no user that could write to it. It may also be the kernel's page
// of zeros, which a reader has left in a hole before the guard came, so its bytes are not believed.
bool Remapping::sort_out(std::span<Victim> victims, bool trusts_clean) const {
  if (is_any_locked(kRemapStaging)) sys(SYS_munlock, kRemapStaging.start, kRemapStaging.bytes());
  if (failed(
          sys(SYS_mprotect, kRemapStaging.start, kRemapStaging.bytes(), PROT_READ | PROT_WRITE)) ||
      !watch(guard_, kRemapStaging)) {
    return false;
  }
  uint64_t entries[kRemapStaging.bytes() / kOsPageBytes];
  const bool known = page_map_.read(kRemapStaging, entries);
  for (Victim& victim : victims) {
    if (victim.fate != Fate::staged) continue;
    const auto half = reinterpret_cast<uintptr_t>(victim.staged);
    const uint64_t entry = known ? entries[(half - kRemapStaging.start) / kOsPageBytes] : 0;
    if (PageMap::is_own(entry)) continue;
    const bool is_dirty = victim.order->task == job::Order::Task::take_dirty || !trusts_clean;
    const bool is_shared = known && PageMap::is_present(entry);
    if ((is_dirty || !is_shared) && touch(half)) continue;
    victim.fate = Fate::missing;
    victim.staged = nullptr;
  }
  return true;
}

// The hole is watched, so the call waits until the node has read of its unmapping. If it does not,
// a raw call has unmapped the hole first.
long Remapping::put_back(uintptr_t staged, Range place) const {
  constexpr timespec kPause{.tv_nsec = 20'000};
  const Range from = pages_at(staged, place.bytes());
  if (const long error = probe_paged(place)) return error;
  if (probe(guard_, from) == -ENOENT) return -ENOENT;
  if (!make_like(from, place.start)) return -EFAULT;
  job::Remapping& shared = process->control->remapping;
  shared.returning = place;
  shared.put_back = Return::under_way;
  const long result =
      pass_filter(SYS_mremap, staged, from.bytes(), from.bytes(), kMove, place.start);
  Return unreported = Return::under_way;
  if (shared.put_back.compare_exchange_strong(unreported, Return::none) || failed(result))
    return -ENOMEM;
  fill(from);
  watch_again(place);
  while (shared.put_back != Return::none && !is_orphan()) sys(SYS_nanosleep, &kPause, nullptr);
  return 0;
}

// Nothing has told of a discard in between, so one is made again. The node holds any fault there.
void Remapping::watch_again(Range place) const {
  const int userfaultfd = userfaultfd_at(place.start, userfaultfd_);
  if (!watch(userfaultfd, place, UFFDIO_REGISTER_MODE_WP)) return;
  uffdio_writeprotect lift{.range = {place.start, place.bytes()}};
  sys(SYS_ioctl, userfaultfd, UFFDIO_WRITEPROTECT, &lift);
  uint64_t entries[kRemapStaging.bytes() / kOsPageBytes];
  if (!page_map_.read(place, entries)) return;
  for (size_t i = 0; i < place.bytes() / kOsPageBytes; ++i) {
    if (!PageMap::has_content(entries[i]))
      advise(pages_at(place.start + i * kOsPageBytes, kOsPageBytes), MADV_DONTNEED);
  }
}

// It wakes whoever waits for an empty place.
void Remapping::clear() const {
  if (!fill(kRemapStaging)) advise(kRemapStaging, MADV_DONTNEED);
  call_on(guard_, UFFDIO_WAKE, kRemapStaging);
}

}  // namespace pagelend::agent
