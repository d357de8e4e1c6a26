#include <sys/mman.h>

#include "agent/attaching/link.h"
#include "agent/evicting/hiding.h"
#include "agent/files/anchors.h"
#include "agent/files/files.h"
#include "agent/filter/filters.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/locked_memory.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/move_by_copy.h"
#include "agent/hooks/refusals.h"
#include "agent/hooks/slices.h"
#include "agent/hooks/split_remap.h"
#include "agent/hooks/unwatched.h"
#include "agent/lines/lines.h"

namespace pagelend::agent {
namespace {

using Kind = job::Call::Kind;

/// Spans the large anonymous mappings that were read-only before paging began. Reads may have left
/// the kernel's page of zeros there, and the node sees no write to that. It belongs to the Session.
constinit Range once_read_only{UINTPTR_MAX, 0};
constinit std::atomic<bool> has_had_read_only = false;

void note_protection(const Session& session, Range range, int protection) {
  if (!session.is_granted() || (protection & (PROT_READ | PROT_WRITE)) != PROT_READ ||
      range.bytes() < job::Grant::kUnchargedBytes) {
    return;
  }
  once_read_only = {std::min(once_read_only.start, range.start),
                    std::max(once_read_only.end, range.end)};
  has_had_read_only = true;
}

void find_pages_of_zeros(Range range) {
  if (!has_had_read_only || may_be_granted()) return;
  const Session session;
  if (range.overlaps(once_read_only)) session.call(Kind::search, range.within(once_read_only));
}

bool is_pageable(int flags) {
  return (flags & MAP_ANONYMOUS) != 0 && (flags & MAP_TYPE) == MAP_PRIVATE &&
         (flags & (MAP_HUGETLB | MAP_GROWSDOWN)) == 0;
}

// Many programs that only read ask for PROT_WRITE too. Loaders, which do write, name an address.
// With MAP_POPULATE the kernel copies each page, so the program may go on to change the file.
bool is_file_to_read(size_t bytes, int protection, int flags) {
  constexpr size_t kMinWritableBytes = size_t{4} << 20U;
  if ((flags & MAP_ANONYMOUS) != 0) return false;
  return protection == PROT_READ ||
         (protection == (PROT_READ | PROT_WRITE) && bytes >= kMinWritableBytes &&
          (flags & (MAP_TYPE | MAP_FIXED | MAP_LOCKED | MAP_POPULATE | MAP_DENYWRITE)) ==
              MAP_PRIVATE &&
          !makes_raw_calls && !makes_raw_protections);
}

bool populates_in_slices(size_t bytes, int protection, int flags) {
  return bytes > kSliceBytes && (protection & PROT_READ) != 0 &&
         (flags & (MAP_POPULATE | MAP_NONBLOCK)) == MAP_POPULATE;
}

int flags_for_kernel(const Session& session, size_t bytes, int protection, int flags) {
  const bool anonymous = is_pageable(flags);
  const bool read_only_file = is_file_to_read(bytes, protection, flags);
  if (anonymous || read_only_file) flags &= ~MAP_LOCKED;
  if ((anonymous && !session.is_granted()) || read_only_file ||
      populates_in_slices(bytes, protection, flags))
    flags &= ~MAP_POPULATE;
  if ((flags & MAP_TYPE) == MAP_PRIVATE && (flags & MAP_HUGETLB) == 0 &&
      ((protection & PROT_WRITE) == 0 || !is_absurd(bytes))) {
    flags |= MAP_NORESERVE;
  }
  return flags;
}

long refuse(const Session& session, Range mapping, long error) {
  session.change_layout(mapping, {}, [=] { return unmap(mapping.start, mapping.bytes()); });
  return error;
}

// At a takeover the node knows the memory that it may page by its MAP_NORESERVE.
bool page_anonymous(const Session& session, Range mapping, int protection, int flags,
                    bool is_thread_stack) {
  Range paged = mapping;
  if (is_thread_stack) {
    paged.end -= std::min(job::kStackTopBytes, mapping.bytes());
    if (session.is_granted()) {
      map_at(paged.end, mapping.end - paged.end, protection,
             (flags & ~(MAP_NORESERVE | MAP_FIXED_NOREPLACE)) | MAP_FIXED);
    }
    advise({paged.end, mapping.end}, job::kNeverPagedAdvice);
    note_split();
  }
  return paged.empty() || session.is_granted() || session.call(Kind::map, paged) == 0;
}

// As for MAP_POPULATE, a failure leaves the rest to faults. So does the start of paging.
void populate(Range mapping, int protection, int flags) {
  if (is_file_to_read(mapping.bytes(), protection, flags)) return;
  const bool writes = (flags & MAP_TYPE) == MAP_PRIVATE && (protection & PROT_WRITE) != 0;
  for (uintptr_t at = mapping.start; at < mapping.end;) {
    const Range slice = mapping.within({at, round_down(at, kSliceBytes) + kSliceBytes});
    if ((is_pageable(flags) && !may_be_granted()) ||
        failed(advise(slice, writes ? MADV_POPULATE_WRITE : MADV_POPULATE_READ))) {
      return;
    }
    at = slice.end;
  }
}

// A thread's stack starts without access or is large, unlike the one that posix_spawn maps.
bool is_for_a_thread(size_t bytes, int protection, int flags) {
  return (flags & MAP_STACK) != 0 && (protection == PROT_NONE || bytes > job::kStackTopBytes);
}

// A stand-in may lie for a moment at the address that is asked for. In the arena, a raw call may
// just have unmapped victims there, and mremap would stage whatever has taken their place.
template <class Map>
long map_at_free_address(uintptr_t address, size_t bytes, Map map) {
  if (address == 0) return map();
  if (pages_at(address, bytes).overlaps(job::kArena) && is_arena_guarded())
    return between_evictions(map);
  return past_barrier(map);
}

long map_memory(uintptr_t address, size_t bytes, int protection, int flags, int fd, off_t offset,
                bool is_thread_stack) {
  if ((protection & PROT_EXEC) != 0) before_executable_memory((flags & MAP_STACK) != 0);
  const bool is_fixed = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0;
  const WithoutLines cleared(pages_at(address, is_fixed ? bytes : 0));
  const auto opened =
      (flags & MAP_ANONYMOUS) == 0 ? opened_index(fd, offset, bytes, flags) : std::nullopt;
  const WithoutScouts no_reader(reading_has_effects(flags, fd));
  const Session session;
  const bool anonymous = is_pageable(flags);
  if (!anonymous) count_shared(session, bytes);
  // No fork may meet the attaching, so that comes before a second thread.
  if (is_for_a_thread(bytes, protection, flags)) session.attach();
  const bool adds_memory = (flags & MAP_TYPE) == MAP_PRIVATE && (protection & PROT_WRITE) != 0;
  // No thread can touch such a mapping before this hook returns.
  const bool asks_later = adds_memory && anonymous &&
                          (flags & (MAP_FIXED | MAP_POPULATE | MAP_STACK)) == 0 &&
                          may_ask_later(session, bytes);
  if (adds_memory && !asks_later) ask_for(session, bytes);
  const bool locks = anonymous && (flags & MAP_LOCKED) != 0;
  const bool may_be_paged = is_file_to_read(bytes, protection, flags);
  flags = flags_for_kernel(session, bytes, protection, flags);
  const auto map = [=] {
    return (anonymous || may_be_paged ? map_in_arena : map_at)(address, bytes, protection, flags,
                                                               fd, offset);
  };
  const long start = (flags & MAP_FIXED) != 0
                         ? session.change_layout(pages_at(address, bytes), {}, map, true)
                         : map_at_free_address(address, bytes, map);
  if (failed(start)) return explain_refusal(start);
  note_mapped(pages_at(start, bytes));
  if ((flags & MAP_STACK) != 0) note_new_stack(pages_at(start, bytes));
  forget_files(session, pages_at(start, bytes));
  if (anonymous) note_protection(session, pages_at(start, bytes), protection);
  if (asks_later) ask_for_mapping(session, pages_at(start, bytes));
  if (adds_memory) count_mapped(session, pages_at(start, bytes));
  if (anonymous &&
      !page_anonymous(session, pages_at(start, bytes), protection, flags, is_thread_stack))
    return refuse(session, pages_at(start, bytes), -ENOMEM);
  if (locks && failed(lock_on_fault(session, pages_at(start, bytes))))
    return refuse(session, pages_at(start, bytes), -EAGAIN);
  if (!locks && anonymous && adds_memory && locks_future())
    lock_new_memory(session, pages_at(start, bytes));
  if ((flags & MAP_ANONYMOUS) == 0)
    page_file(session,
              {pages_at(start, bytes), protection, flags, fd, offset, may_be_paged, opened});
  return start;
}

long unmap_memory(uintptr_t address, size_t bytes) {
  const WithoutLines cleared(pages_at(address, bytes));
  const Session session;
  const Range range = pages_at(address, bytes);
  const long result = session.change_layout(range, {}, [=] { return unmap(address, bytes); }, true);
  if (failed(result)) return result;
  count_unmapped(session, range);
  forget_files(session, range);
  return result;
}

uintptr_t skip_untouched(Range range) {
  if (may_be_granted()) return range.start;
  return range.start + std::max<int64_t>(Session().call(Kind::skip_untouched, range), 0);
}

long protect_memory(uintptr_t address, size_t bytes, int protection, int key) {
  const Range range = pages_at(address, bytes);
  const WithoutLines cleared(range);
  prepare_lines_for(range, protection, key);
  if ((protection != PROT_READ || key != -1 || has_paged_a_writable_file) &&
      may_hold_paged_file(range)) {
    unpage_files(Session(), range);
  }
  const bool writable = (protection & PROT_WRITE) != 0;
  if (writable && locks_future()) lock_new_memory(Session(), range);
  const auto protect = [&] {
    // Eviction changes the protection of read-only pages, and then changes it back.
    const long result = in_slices(address, bytes, [&](uintptr_t at, size_t part) {
      return between_evictions([=] {
        return sys(key == -1 ? SYS_mprotect : SYS_pkey_mprotect, at, part, protection, key);
      });
    });
    return writable ? explain_refusal(result) : result;
  };
  const bool hides = (protection & (PROT_READ | PROT_WRITE)) == 0;
  if (hides) evict_if_crowded(range);
  if (may_be_granted()) {
    const Session session;
    writable ? ask_for(session, bytes) : count_protected(session, bytes);
    note_protection(session, range, protection);
    if (session.is_granted()) return protect();
  }
  if (hides) tell_of_hiding(range);
  // A move may have joined it to its own memory, and so taken its watch off for the moment.
  std::optional<Session> no_move;
  if (moves_lose_watch()) no_move.emplace();
  const SignalsBlocked signals;
  return protect();
}

// It gives EXDEV for a move that needs a copy. Any call to the node may have brought lanes.
long remap_memory(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target,
                  bool minds_lanes = true) {
  const bool stays = (flags & MREMAP_MAYMOVE) == 0;
  const WithoutLines cleared(pages_at(address, stays ? std::max(bytes, new_bytes) : bytes));
  const WithoutLines cleared_target(pages_at(target, (flags & MREMAP_FIXED) != 0 ? new_bytes : 0));
  const Session session;
  const Range from = pages_at(address, bytes);
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0) target = 0;
  const size_t kept = (flags & MREMAP_DONTUNMAP) != 0 ? 0 : bytes;
  reserve_for_move(session, from);
  if (new_bytes > kept) ask_for(session, new_bytes - kept);
  if ((flags & ~MREMAP_MAYMOVE) != 0 || new_bytes > bytes) {
    unpage_files(session, bytes == 0 ? pages_at(address, new_bytes) : from,
                 new_bytes - std::min(new_bytes, bytes));
  }
  if (new_bytes > bytes) before_growth(session, from);
  const Range to = pages_at(target, new_bytes);
  if (minds_lanes && changes_lanes(from, to, flags)) return -EXDEV;
  UnwatchedMove unwatched(session, from, new_bytes, flags);
  if (failed(unwatched.refusal())) return unwatched.refusal();
  const auto move = [=] { return remap(address, bytes, new_bytes, flags, target); };
  const long start =
      session.change_layout(from, to, move, (flags & MREMAP_FIXED) != 0 || new_bytes < bytes);
  if (failed(start)) return (flags & MREMAP_MAYMOVE) != 0 ? explain_refusal(start) : start;
  unwatched.arrived(pages_at(start, new_bytes));
  move_barred_lines(from, pages_at(start, new_bytes));
  if ((flags & MREMAP_DONTUNMAP) == 0) tell_of_move(session, from, start);
  move_anchor(from, pages_at(start, new_bytes), (flags & MREMAP_DONTUNMAP) != 0);
  const Range added{start + from.bytes(), pages_at(start, new_bytes).end};
  // Even for nothing: a call shows the node that no event is late.
  if (!session.is_granted()) session.call(Kind::grow, added);
  forget_growth();
  if (added.empty()) return start;
  review_lock(session, added);
  check_growth(session, added);
  return start;
}

// Each runner takes gigabytes of a limit that another process has just set, and divides the longest
// free range.
long with_all_addresses(const auto& map) {
  const bool had_runners = process->scouts.taken != 0;
  const long result = map();
  if (result != -ENOMEM || (!had_runners && process->scouts.taken == 0)) return result;
  const WithoutScouts out_of_the_way;
  return map();
}

}  // namespace

long on_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, off_t offset,
             bool is_thread_stack) {
  const auto map = [=] {
    return map_memory(address, bytes, protection, flags, fd, offset, is_thread_stack);
  };
  // Allocators try huge pages again and again on machines that have none.
  const long start = (flags & MAP_HUGETLB) != 0 ? map() : with_all_addresses(map);
  if (!failed(start) && populates_in_slices(bytes, protection, flags))
    populate(pages_at(start, bytes), protection, flags);
  if (!failed(start) && (protection & PROT_EXEC) != 0)
    before_new_code((flags & MAP_ANONYMOUS) == 0 && !is_at_sites);
  return start;
}

// A paged process can get no page until the node has followed its unmap, so it needs slices too.
// Each takes round trips, so those in which it has nothing go with the next.
long on_munmap(uintptr_t address, size_t bytes) {
  const Range range = pages_at(address, bytes);
  uintptr_t rest = address;
  uintptr_t touched = address;
  take_slices(address, bytes, [&](uintptr_t at, size_t part) {
    if (may_be_sealed(range)) return false;
    if (at == rest) touched = skip_untouched({at, range.end});
    if (at + part <= touched) return true;
    if (failed(unmap_memory(rest, at + part - rest))) return false;
    rest = at + part;
    return true;
  });
  return unmap_memory(rest, bytes - (rest - address));
}

long on_mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target) {
  // That is much quicker than an UnwatchedMove.
  if (moves_lose_watch() && flags == MREMAP_MAYMOVE) {
    const long stayed = remap_memory(address, bytes, new_bytes, 0, 0);
    if (stayed != -ENOMEM && bytes != 0) return stayed;
  }
  const auto move = [=] { return remap_memory(address, bytes, new_bytes, flags, target); };
  const long start = flags == MREMAP_MAYMOVE ? with_all_addresses(move) : move();
  if (start != -EXDEV) return start;
  const auto move_part = [](Range from, Range to, int how) {
    return remap_memory(from.start, from.bytes(), to.bytes(), how, to.start, false);
  };
  const Range from = pages_at(address, bytes);
  if (flags == MREMAP_MAYMOVE) return grow_out_of_arena(from, new_bytes, move_part);
  if ((flags & MREMAP_FIXED) == 0) return -ENOMEM;
  return move_by_copy(from, pages_at(target, new_bytes), flags, move_part);
}

long on_pkey_mprotect(uintptr_t address, size_t bytes, int protection, int key) {
  const long result = protect_memory(address, bytes, protection, key);
  if (!failed(result) && (protection & PROT_WRITE) != 0) {
    find_pages_of_zeros(pages_at(address, bytes));
    after_write_access(pages_at(address, bytes));
  }
  if ((protection & PROT_EXEC) != 0) before_new_code(false);
  return result;
}

long on_mprotect(uintptr_t address, size_t bytes, int protection) {
  return on_pkey_mprotect(address, bytes, protection, -1);
}

}  // namespace pagelend::agent
