#include "agent/hooks/split_remap.h"

#include <sys/mman.h>

#include <bit>

#include "agent/base/apart.h"
#include "agent/base/clock.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/unwatched.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

std::atomic<bool> is_split;

// Nothing tells where the kernel's mappings end, but it refuses to grow a range that spans two. No
// other range can grow this much where it is, so nothing changes.
// It also refuses any part of a mapping that may never grow, such as a ring of perf's.
long grow_in_vain(uintptr_t start, size_t bytes) {
  constexpr size_t kAllAddresses = (size_t{1} << 47U) - kOsPageBytes;
  return pass_filter(SYS_mremap, start, bytes, kAllAddresses, 0);
}

bool spans_mappings(Range range) {
  const auto is_refused = [&](size_t bytes) { return grow_in_vain(range.start, bytes) == -EFAULT; };
  return range.bytes() > kOsPageBytes && is_refused(range.bytes()) && !is_refused(kOsPageBytes);
}

// A program's own filter may forbid msync.
bool has_no_hole(Range range) {
  if (range.empty()) return false;
  if (may_open_files()) return !failed(sys(SYS_msync, range.start, range.bytes(), MS_ASYNC));
  if (const long error = grow_in_vain(range.start, range.bytes()); error != -EFAULT)
    return error != -EINVAL;
  const uintptr_t middle = range.start + round_down(range.bytes() / 2, kOsPageBytes);
  return has_no_hole({range.start, middle}) && has_no_hole({middle, range.end});
}

// The node finishes with events only in a moment without one, and closes the barrier when it needs
// that. Otherwise it would take the process for restless. But it may also be waiting for this hook.
void pause_between_moves() {
  constexpr size_t kMovesAtOnce = 32;
  constexpr int kMostPauses = 100;
  static constinit std::atomic<size_t> moves = 0;
  if (process->control == nullptr || ++moves % kMovesAtOnce != 0) return;
  for (int left = kMostPauses; left > 0 && process->control->barrier.is_closed != 0; --left)
    pause_briefly();
}

// From Linux 6.17 a move of several mappings can fail halfway, and does not say how far it came.
// A range is cut at its roundest address, so each stripe takes one move.
bool move_pieces(Range from, uintptr_t to, int flags) {
  if (from.empty()) return true;
  if (!spans_mappings(from)) {
    pause_between_moves();
    return !failed(pass_filter(SYS_mremap, from.start, from.bytes(), from.bytes(), flags, to));
  }
  const uintptr_t cut = round_down(from.end - 1, std::bit_floor(from.start ^ (from.end - 1)));
  return move_pieces({from.start, cut}, to, flags) &&
         move_pieces({cut, from.end}, to + (cut - from.start), flags);
}

// The last page carries the growth. It goes first, since only that step may lack memory.
long remap_in_pieces(Range from, size_t new_bytes, int flags, uintptr_t target) {
  new_bytes = round_up(new_bytes, kOsPageBytes);
  const Range kept = from.within(pages_at(from.start, new_bytes));
  const uintptr_t last = kept.end - kOsPageBytes;
  const size_t last_bytes = kOsPageBytes + (new_bytes - kept.bytes());
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0) {
    const long grown = pass_filter(SYS_mremap, last, kOsPageBytes, last_bytes, 0);
    if (!failed(grown)) return static_cast<long>(from.start);
    if (flags == 0) return grown;
  }
  const bool is_fixed = (flags & MREMAP_FIXED) != 0;
  const long to =
      is_fixed ? static_cast<long>(target)
               : map_at(target, new_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  if (failed(to)) return to;
  flags |= MREMAP_FIXED;
  expect_move(kept, to);
  const long grown =
      pass_filter(SYS_mremap, last, kOsPageBytes, last_bytes, flags, to + (last - from.start));
  if (failed(grown)) {
    if (!is_fixed) sys(SYS_munmap, to, new_bytes);
    return grown;
  }
  if (!move_pieces({kept.start, last}, to, flags))
    give_up("the kernel has moved only a part of its memory");
  if (kept != from) sys(SYS_munmap, kept.end, from.end - kept.end);
  return to;
}

long remap_whole(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target);

long remap_to_known_place(Range from, size_t new_bytes) {
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  const long target = map_at(0, new_bytes, PROT_NONE, kFlags);
  if (failed(target)) return target;
  const long moved =
      remap_whole(from.start, from.bytes(), new_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, target);
  // The kernel may have unmapped it and then failed, and somebody else may have got it since.
  if (failed(moved) && !may_have_threads()) sys(SYS_munmap, target, new_bytes);
  return moved;
}

// Only a plain move can fail halfway. The kernel checks any other request, and changes nothing.
long remap_whole(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target) {
  const auto ask_kernel = [=] {
    return pass_filter(SYS_mremap, address, bytes, new_bytes, flags, target);
  };
  const Range from = pages_at(address, bytes);
  const Range to = pages_at(target, new_bytes);
  if ((flags & MREMAP_FIXED) != 0) {
    expect_move(from.within(pages_at(address, new_bytes)), target);
  } else if (moves_lose_watch() && flags == MREMAP_MAYMOVE && to.bytes() > from.bytes()) {
    return remap_to_known_place(from, new_bytes);
  }
  const bool is_plain_move =
      (flags & MREMAP_FIXED) != 0 && to.bytes() == from.bytes() && !to.overlaps(from);
  // The kernel moves several mappings at once only if no userfaultfd watches them.
  const bool may_be_refused =
      is_split || may_have_lanes() || (is_plain_move && process->control != nullptr);
  if (!may_be_refused || may_be_sealed(from) || !has_no_hole(from)) return ask_kernel();
  const long moved = is_plain_move && spans_mappings(from) ? -EFAULT : ask_kernel();
  return moved == -EFAULT ? remap_in_pieces(from, new_bytes, flags, target) : moved;
}

// The kernel would choose a target outside the arena, where pages have no lanes.
long remap_within_arena(Range from, size_t new_bytes, int flags) {
  const Range grown = pages_at(from.start, new_bytes);
  const auto remap_to = [=](int how, uintptr_t target) {
    return remap_whole(from.start, from.bytes(), new_bytes, how, target);
  };
  if (job::is_in_arena(from) && grown.end > from.end && !has_stripes_for(grown.end - from.end))
    return -EXDEV;
  if (flags == MREMAP_MAYMOVE && may_take({from.end, grown.end})) {
    if (const long stayed = remap_to(0, 0); stayed != -ENOMEM) return stayed;
  }
  const std::optional<long> target = job::is_in_arena(from) ? reserve_like(grown) : std::nullopt;
  if (!target) return may_have_lanes() ? -EXDEV : remap_to(flags, 0);
  const long moved = remap_to(flags | MREMAP_FIXED, *target);
  if (failed(moved)) unmap(*target, new_bytes);
  return moved;
}

long remap_anywhere(uintptr_t address, size_t bytes, size_t new_bytes, int flags,
                    uintptr_t target) {
  const Range from = pages_at(address, bytes);
  const bool meets_arena = from.overlaps(job::kArena) || job::kArena.contains(target);
  if ((flags & MREMAP_FIXED) == 0 && target % kOsPageBytes == 0 && meets_arena && may_have_lanes())
    target = 0;
  const bool may_choose = flags == MREMAP_MAYMOVE
                              ? pages_at(address, new_bytes).end > from.end
                              : flags == (MREMAP_MAYMOVE | MREMAP_DONTUNMAP) && target == 0;
  const long start = may_choose && from.overlaps(job::kArena) && address % kOsPageBytes == 0
                         ? remap_within_arena(from, new_bytes, flags)
                         : remap_whole(address, bytes, new_bytes, flags, target);
  if (failed(start)) return start;
  if ((flags & MREMAP_DONTUNMAP) == 0) note_unmapped(from);
  note_mapped(pages_at(start, new_bytes));
  return start;
}

}  // namespace

void note_split() { is_split = true; }

long remap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target) {
  if (process->control == nullptr || new_bytes <= bytes)
    return remap_anywhere(address, bytes, new_bytes, flags, target);
  job::Growth& growth = process->control->growth;
  growth.is_under_way = 1;
  const long start = remap_anywhere(address, bytes, new_bytes, flags, target);
  if (!failed(start)) {
    growth.start = pages_at(start, bytes).end;
    growth.end = pages_at(start, new_bytes).end;
  }
  growth.is_under_way = 0;
  return start;
}

void forget_growth() {
  if (process->control != nullptr) process->control->growth.end = 0;
}

}  // namespace pagelend::agent
