#include "agent/files/stand_in.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/files/anchors.h"
#include "agent/filter/filters.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/split_remap.h"
#include "agent/hooks/unwatched.h"

namespace pagelend::agent {
namespace {

using job::Call;

/// What one stand-in maps. An image consists of several files.
struct Source {
  /// Negative for anonymous memory.
  int image = -1;
  uint64_t offset = 0;
  size_t bytes = 0;
};

// A process without room for the descriptor gets pages of its own.
Source source_for(uint64_t offset, size_t bytes) {
  const Link::Received answer = ask_node([&](const Link& link) {
    link.send({.kind = job::Kind::want_image, .process = process->number, .number = offset});
    return link.receive();
  });
  if (answer.fd < 0) return {.bytes = bytes};
  return {answer.fd, answer.message.process, std::min(answer.message.number, bytes)};
}

// Only writable memory can be moved out. Its pages are write-protected all the same, but it would
// count against a limit on the program's data.
bool may_add_data() {
  rlimit data{};
  sys(SYS_getrlimit, RLIMIT_DATA, &data);
  return data.rlim_cur == RLIM_INFINITY;
}

int flags_for(const Source& source) {
  return MAP_PRIVATE | MAP_NORESERVE | (source.image >= 0 ? 0 : MAP_ANONYMOUS);
}

int protection_for(const Source& source, uint64_t value) {
  const bool writable = (value & Call::kWritableMapping) != 0 ||
                        (source.image < 0 && !moves_lose_watch() && may_add_data());
  return PROT_READ | (writable ? PROT_WRITE : 0);
}

// After a raw mlockall it is locked, and the kernel would fill it with zeros once it has access.
void unlock(Range range) {
  if (failed(advise(range, MADV_DONTNEED))) sys(SYS_munlock, range.start, range.bytes());
}

long tell_node(const Session& session, Range range, const Source& source, uint64_t value) {
  const long paged =
      session.call(Call::Kind::map_file, range, value | (source.image >= 0 ? Call::kInImage : 0));
  if (paged == 0) {
    withhold_core(session);
    has_paged_a_file = true;
  }
  return paged;
}

// See unwatched.h. If it fails, the file's own mapping comes back.
long place_directly(const Session& session, const FileMapping& file, Range range,
                    const Source& source, uint64_t value) {
  const auto replace = [&](int protection, int flags, int fd, uint64_t offset) {
    const auto map = [=] {
      return map_at(range.start, range.bytes(), protection, flags | MAP_FIXED, fd, offset);
    };
    return !failed(session.change_layout(range, {}, map, true));
  };
  const bool is_placed = (!moves_lose_watch() || refuse_raw_moves()) &&
                         replace(PROT_NONE, flags_for(source), source.image, source.offset);
  sys(SYS_close, source.image);
  if (is_placed) unlock(range);
  long paged = is_placed ? tell_node(session, range, source, value) : -ENOMEM;
  // A debugger that looked before the node had the range has left zeros there.
  const auto open = [range, protection = protection_for(source, value)] {
    return sys(SYS_mprotect, range.start, range.bytes(), protection);
  };
  if (paged == 0 &&
      (failed(advise(range, MADV_DONTNEED)) || is_orphan() || failed(between_evictions(open)))) {
    paged = -ENOMEM;
  }
  if (paged != 0 && !replace(file.protection, file.flags & ~MAP_FIXED_NOREPLACE, file.fd,
                             round_down(value, kOsPageBytes))) {
    give_up("it has lost a mapping of a file that could not be paged");
  }
  return paged;
}

// It is set up elsewhere and moved into place, so that no thread can see it empty.
long place(const Session& session, Range range, const Source& source, uint64_t value) {
  const int flags = flags_for(source);
  const auto in_arena = map_like(range, PROT_NONE, flags, source.image, source.offset);
  const bool may_be_elsewhere = !range.overlaps(job::kArena) || !may_have_lanes();
  long spare = in_arena.value_or(-ENOMEM);
  if (!in_arena && may_be_elsewhere)
    spare = map_at(0, range.bytes(), PROT_NONE, flags, source.image, source.offset);
  sys(SYS_close, source.image);
  if (failed(spare)) return -ENOMEM;
  const Range from = pages_at(spare, range.bytes());
  unlock(from);
  long paged = sys(SYS_mprotect, spare, from.bytes(), protection_for(source, value));
  if (paged == 0) paged = tell_node(session, from, source, value);
  session.change_layout(from, range, [=] {
    // A debugger that looked before the node had the range has left zeros there.
    const bool moved = paged == 0 && !failed(advise(from, MADV_DONTNEED)) && !is_orphan() &&
                       !failed(remap(spare, from.bytes(), from.bytes(),
                                     MREMAP_MAYMOVE | MREMAP_FIXED, range.start));
    return moved ? 0 : unmap(spare, from.bytes());
  });
  return paged;
}

}  // namespace

long place_stand_in(const Session& session, const FileMapping& file, bool has_image) {
  const uint64_t kind = (file.is_shared() ? Call::kSharedMapping : 0) |
                        (file.is_writable() ? Call::kWritableMapping : 0);
  if (process->control->has_only_read_only_images != 0)
    has_image &= !file.is_writable() && !makes_raw_protections;
  // Each stripe would take a move, and no thread knows the mapping yet.
  const bool is_direct =
      moves_lose_watch() ||
      (may_have_lanes() && (file.flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0);
  long result = 0;
  for (Range rest = file.range; !rest.empty() && result == 0;) {
    const uint64_t offset = file.offset + (rest.start - file.range.start);
    const Source source =
        has_image ? source_for(offset, rest.bytes()) : Source{.bytes = rest.bytes()};
    const Range part = pages_at(rest.start, source.bytes);
    rest.start = part.end;
    const uint64_t value = offset | kind | (rest.empty() ? 0 : Call::kMoreFollows);
    result = is_direct ? place_directly(session, file, part, source, value)
                       : place(session, part, source, value);
  }
  return result;
}

void fit_stand_ins_to_limit() {
  // A raw call may have put other memory where an anchor still is.
  if (!has_paged_a_file || makes_raw_calls || !may_open_files() || may_add_data()) return;
  const Session session;
  const auto fit = [](const OwnMapping& mapping) {
    if (mapping.has_file || mapping.protection != (PROT_READ | PROT_WRITE)) return true;
    for_each_read_only_anchored(mapping.range, [](Range part) {
      between_evictions([=] { return sys(SYS_mprotect, part.start, part.bytes(), PROT_READ); });
    });
    return true;
  };
  try_apart([&] { for_each_mapping(fit); });
}

}  // namespace pagelend::agent
