#include "agent/hooks/move_by_copy.h"

#include <sys/mman.h>

#include <cstring>

#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/evicting/page_map.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/locked_memory.h"
#include "agent/hooks/marks.h"

namespace pagelend::agent {
namespace {

constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

/// The flags of smaps that a program can tell by what it reads.
constexpr std::pair<std::string_view, int> kAdvice[] = {
    {" dd", MADV_DONTDUMP}, {" dc", MADV_DONTFORK}, {" wf", MADV_WIPEONFORK}};

struct Traits {
  Traits() = default;
  Traits(const OwnMapping& mapping, std::string_view flags)
      : protection(mapping.protection),
        has_file(mapping.has_file),
        is_locked(flags.find(" lo") != std::string_view::npos) {
    for (size_t i = 0; i < advised.size(); ++i)
      advised[i] = flags.find(kAdvice[i].first) != std::string_view::npos;
  }
  bool operator==(const Traits&) const = default;

  int protection = PROT_NONE;
  bool has_file = false;
  bool is_locked = false;
  std::array<bool, std::size(kAdvice)> advised{};
};

struct Piece {
  Range range;
  Traits traits;
};

/// As much from the range's start as is alike. It is empty if the range has a hole.
Piece first_piece(Range range) {
  Piece piece{{range.start, range.start}, {}};
  uintptr_t mapped = range.start;
  OwnMapping mapping("");
  const auto visit = [&](std::string_view line) {
    if (line[0] < 'A' || line[0] > 'Z') mapping = OwnMapping(line);
    if (!line.starts_with("VmFlags:") || !mapping.range.contains(mapped)) return true;
    const Traits traits(mapping, line);
    if (piece.range.empty()) piece.traits = traits;
    const bool goes_on = piece.range.end == mapped && traits == piece.traits;
    mapped = std::min(mapping.range.end, range.end);
    if (goes_on) piece.range.end = mapped;
    return mapped < range.end;
  };
  const Session session;
  run_apart(session, [&] { for_each_line("/proc/thread-self/smaps", visit); });
  return mapped == range.end ? piece : Piece{};
}

// A device or a ring would go on using the old pages. The kernel does not say which it has.
bool has_pinned_memory() {
  bool has_pins = false;
  const auto visit = [&](std::string_view line) {
    has_pins =
        line.starts_with("VmPin:") && line.find_first_of("123456789") != std::string_view::npos;
    return !has_pins;
  };
  const Session session;
  run_apart(session, [&] { for_each_line("/proc/thread-self/status", visit); });
  return has_pins;
}

// The target may be free, and so be chosen.
long reserve_spare(const Session& session, Range target) {
  const long spare = target.overlaps(job::kArena)
                         ? map_like(target, PROT_NONE, kAnonymous).value_or(-ENOMEM)
                         : map_at(0, target.bytes(), PROT_NONE, kAnonymous);
  if (failed(spare) || !pages_at(spare, target.bytes()).overlaps(target)) return spare;
  const long other = reserve_spare(session, target);
  unmap(spare, target.bytes());
  return other;
}

// A page may go from the kernel to the node meanwhile, so the node is asked second. A child without
// an agent seems to be granted, and has pages away all the same.
bool is_untouched(Range range) {
  const Session session;
  if (session.is_granted() || !may_open_files()) return false;
  bool is_empty = false;
  run_apart(session, [&] { is_empty = PageMap().is_surely_empty(range); });
  return is_empty && session.call(job::Call::Kind::skip_untouched, range) ==
                         static_cast<int64_t>(range.bytes());
}

// A read would fill what has never been touched, which may be most of a reserve.
void copy_all_but_zeros(Range from, uintptr_t to) {
  constexpr size_t kWorthALook = size_t{1} << 20U;
  if (from.bytes() > kWorthALook) {
    if (is_untouched(from)) return;
    const size_t half = round_down(from.bytes() / 2, kOsPageBytes);
    copy_all_but_zeros({from.start, from.start + half}, to);
    return copy_all_but_zeros({from.start + half, from.end}, to + half);
  }
  for (uintptr_t at = from.start; at < from.end; at += kOsPageBytes) {
    constexpr size_t kWords = kOsPageBytes / sizeof(uint64_t);
    const auto* page = reinterpret_cast<const uint64_t*>(at);
    if (std::any_of(page, page + kWords, std::identity()))
      std::memcpy(reinterpret_cast<void*>(to + (at - from.start)), page, kOsPageBytes);
  }
}

long copy_piece(const Piece& piece, Range to, int flags, Move move) {
  if (has_pinned_memory()) return -ENOMEM;
  const auto& [from, traits] = piece;
  const long spare = reserve_spare(Session(), to);
  if (failed(spare)) return spare;
  const bool is_hidden = (traits.protection & PROT_READ) == 0;
  long result =
      on_mmap(spare, to.bytes(), PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0, false);
  if (!failed(result) && is_hidden) result = on_mprotect(from.start, from.bytes(), PROT_READ);
  if (!failed(result)) {
    copy_all_but_zeros(from, spare);
    if (is_hidden) on_mprotect(from.start, from.bytes(), traits.protection);
    result = on_mprotect(spare, to.bytes(), traits.protection);
  }
  for (size_t i = 0; i < traits.advised.size() && !failed(result); ++i) {
    if (traits.advised[i]) result = on_madvise(spare, to.bytes(), kAdvice[i].second);
  }
  if (!failed(result)) result = move(pages_at(spare, to.bytes()), to, kMove);
  if (failed(result)) return on_munmap(spare, to.bytes()), result;
  (flags & MREMAP_DONTUNMAP) != 0 ? on_madvise(from.start, from.bytes(), MADV_DONTNEED_LOCKED)
                                  : on_munmap(from.start, from.bytes());
  if (traits.is_locked) on_mlock2(to.start, to.bytes(), MLOCK_ONFAULT);
  return result;
}

}  // namespace

bool changes_lanes(Range from, Range to, int flags) {
  const bool is_valid =
      (flags == kMove || (flags == (kMove | MREMAP_DONTUNMAP) && from.bytes() == to.bytes())) &&
      (from.start | to.start) % kOsPageBytes == 0 && !from.empty() && !to.empty() &&
      !from.overlaps(to) && !may_be_sealed(from);
  const bool keeps_lanes = job::is_in_arena(from) && job::is_in_arena(to) &&
                           (to.start - from.start) % job::Stripes::kPeriod == 0;
  return is_valid && may_have_lanes() && !keeps_lanes &&
         (from.overlaps(job::kArena) || to.overlaps(job::kArena));
}

long move_by_copy(Range from, Range to, int flags, Move move) {
  // A copy would lose what another thread writes meanwhile, which it may if the source stays.
  if ((flags & MREMAP_DONTUNMAP) != 0 && may_have_threads()) return -ENOMEM;
  if (to.overlaps(job::kArena) && !job::is_in_arena(to)) return -ENOMEM;
  const Range kept = from.within(pages_at(from.start, to.bytes()));
  for (Range rest = kept; !rest.empty();) {
    const Piece piece = first_piece(rest);
    const uintptr_t start = to.start + (rest.start - from.start);
    const Range target{start, piece.range == rest ? to.end : start + piece.range.bytes()};
    long result = -EFAULT;
    if (!piece.range.empty()) {
      result = piece.traits.has_file ? move(piece.range, target, flags)
                                     : copy_piece(piece, target, flags, move);
    }
    if (failed(result) && rest == kept) return result;
    if (failed(result)) give_up("the kernel has moved only a part of its memory");
    rest.start = piece.range.end;
  }
  if (kept != from) on_munmap(kept.end, from.end - kept.end);
  return static_cast<long>(to.start);
}

// It takes only what is one piece, since a second might fail.
long grow_out_of_arena(Range from, size_t new_bytes, Move move) {
  const Piece piece = first_piece(from);
  if (piece.range != from || piece.traits.has_file || may_be_sealed(from)) return -ENOMEM;
  const long target = map_at(0, new_bytes, PROT_NONE, kAnonymous);
  if (failed(target)) return target;
  const long moved = copy_piece(piece, pages_at(target, new_bytes), kMove, move);
  if (failed(moved)) on_munmap(target, new_bytes);
  return moved;
}

}  // namespace pagelend::agent
