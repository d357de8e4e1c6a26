// The steps by which a Program changes its mappings.

#include "sim/paging/program.h"
#include "sim/world/dice.h"

namespace pagelend::sim {

using CallKind = job::Call::Kind;

Task Program::change(Thread& thread, uintptr_t address) {
  Random& random = world_.random;
  const auto usable = static_cast<size_t>(
      std::ranges::count_if(process_.pages(process_.addresses()), &OsPage::is_usable));
  if (usable < habits_.heap_os_pages && chance(random, 0.5)) {
    co_await map(thread, draw_os_pages());
    co_return;
  }
  const Range range = find_idle(address, draw_os_pages());
  if (range.empty()) co_return;
  last_changed_ = range.start;
  const bool raw = chance(random, habits_.raw_calls);
  const uint64_t how = below(random, 10);
  const bool is_guarded = process_.stripes.cover(range.start);
  if (range.bytes() <= 2 * kOsPageBytes && !is_guarded && chance(random, 0.05)) {
    begin(thread, "program: unreported unmap");
    process_.replace_unseen(range);
  } else if (how < 3) {
    co_await discard(thread, range, raw);
  } else if (how < 6) {
    co_await remap(thread, range, raw && !is_guarded);
  } else if (how < 7 && raw && chance(random, 0.5)) {
    begin(thread, "program: raw munmap that fails");
    // In doubt, the pager leaves the range to the kernel.
    for (OsPage& page : process_.pages(range)) page.is_unpaged = true;
    co_await process_.fail_to_unmap(range);
  } else if (how < 8) {
    begin(thread, raw ? "program: raw munmap" : "program: munmap");
    set_usable(range, false);
    co_await hooked(thread, range, raw, process_.unmap(range));
  } else if (how < 9) {
    co_await replace(thread, range);
  } else {
    begin(thread, "program: advice");
    const CallKind kind = chance(random, 0.5) ? CallKind::page_out : CallKind::will_need;
    co_await agent_.session.lock();
    co_await agent_.call(kind, range, thread.id);
    agent_.session.unlock();
  }
}

Task Program::hooked(Thread& thread, Range range, bool raw, Task call) {
  if (raw) {
    co_await call;
    co_return;
  }
  co_await agent_.session.lock();
  co_await agent_.change_layout(range, Range(), thread.id, std::move(call));
  agent_.session.unlock();
}

Task Program::map(Thread& thread, size_t os_pages) {
  begin(thread, "program: mmap");
  co_await agent_.session.lock();
  const Range range = find_free(os_pages * kOsPageBytes);
  if (!range.empty()) {
    process_.map(range);
    co_await agent_.call(CallKind::map, range, thread.id);
    set_usable(range, true);
  }
  agent_.session.unlock();
}

Task Program::replace(Thread& thread, Range range) {
  begin(thread, "program: mmap over a mapping");
  set_usable(range, false);
  co_await agent_.session.lock();
  co_await agent_.change_layout(range, Range(), thread.id, process_.unmap(range, true));
  co_await agent_.call(CallKind::map, range, thread.id);
  agent_.session.unlock();
  set_usable(range, true);
}

// Other threads may go on reading.
Task Program::discard(Thread& thread, Range range, bool raw) {
  begin(thread, raw ? "program: raw discard" : "program: discard");
  for (OsPage& page : process_.pages(range)) page.is_being_discarded = true;
  co_await hooked(thread, range, raw, process_.discard(range));
  for (OsPage& page : process_.pages(range)) page.is_being_discarded = false;
}

Task Program::remap(Thread& thread, Range from, bool raw) {
  Random& random = world_.random;
  begin(thread, raw ? "program: raw mremap" : "program: mremap");
  Range to = find_target(from);
  const bool grows = chance(random, raw ? 0.3 : 0.5) && !(raw && process_.refuses_raw_growth);
  const size_t added = grows ? between(random, 1, 40) * kOsPageBytes : 0;
  set_usable(to, false);
  if (raw) {
    co_await move_somewhere(from, from.bytes() + added, raw, to);
  } else {
    co_await agent_.session.lock();
    co_await agent_.change_layout(from, to, thread.id, move_in_hook(from, added, to));
    co_await agent_.call(CallKind::grow, {to.start + from.bytes(), to.end}, thread.id);
    agent_.control()->growth.end = 0;
    check_lanes(to);
    agent_.session.unlock();
  }
  set_usable(to, true);
  last_changed_ = chance(random, 0.5) ? to.start : from.start;
}

// For MREMAP_FIXED, and mostly empty. `from` becomes unusable, and may be cut to fit.
Range Program::find_target(Range& from) {
  set_usable(from, false);
  if (!chance(world_.random, 0.3)) return {};
  uintptr_t start = process_.contested != 0 ? process_.contested : draw_address();
  if (process_.stripes.cover(from.start)) start -= (start - from.start) % process_.stripes.period();
  const Range to = find_idle(start, from.bytes() / kOsPageBytes);
  if (to.empty() || !may_move(from, to)) return {};
  set_usable({from.start + to.bytes(), from.end}, true);
  from.end = from.start + to.bytes();
  return to;
}

Task Program::move_in_hook(Range from, size_t added, Range& to) {
  job::Growth& growth = agent_.control()->growth;
  growth.is_under_way = added > 0 ? 1 : 0;
  co_await move_somewhere(from, from.bytes() + added, false, to);
  co_await process_.threads.yield();
  growth.start = to.start + from.bytes();
  growth.end = to.end;
  growth.is_under_way = 0;
}

// With an empty `to` the kernel chooses, and if it finds no room the mapping stays as it is.
Task Program::move_somewhere(Range from, size_t bytes, bool raw, Range& to) {
  const Range after{from.end, from.start + bytes};
  if (to.empty() && !after.empty() && after.end <= process_.addresses().end &&
      may_move(from, {from.start, after.end}) &&
      std::ranges::none_of(process_.pages(after), &OsPage::is_mapped)) {
    to = {from.start, after.end};
  }
  if (to.empty()) to = find_free(bytes, from);
  if (to.empty()) to = from;
  if (to.start == from.start || process_.first_piece(from) == from) {
    co_await process_.remap(from, to, raw);
  } else {
    co_await move_by_stripes(from, to);
  }
}

// The last page goes first, with the growth.
Task Program::move_by_stripes(Range from, Range to) {
  verdict_.probe("program: mremap over stripes");
  const uintptr_t last = from.end - kOsPageBytes;
  const uintptr_t distance = to.start - from.start;
  co_await process_.remap({last, from.end}, {last + distance, to.end}, false);
  for (Range left{from.start, last}, piece; !left.empty(); left.start = piece.end) {
    piece = process_.first_piece(left);
    co_await process_.remap(piece, {piece.start + distance, piece.end + distance}, false);
  }
}

// The daemon would end the job at its next move.
void Program::check_lanes(Range range) {
  const job::Stripes stripes = process_.stripes;
  for (uintptr_t at = range.start; at < range.end && stripes.cover(at); at += kOsPageBytes) {
    if (process_.at(at).watcher != stripes.lane_of(at) + 1)
      verdict_.broken(Promise::job_runs, node_, "mremap has left memory with another's lane");
  }
}

bool Program::may_move(Range from, Range to) const {
  const job::Stripes stripes = process_.stripes;
  if (!stripes.cover(from.start)) return !stripes.cover(to.start);
  const bool keeps_lanes =
      stripes.cover(to.start) && (to.start - from.start) % stripes.period() == 0;
  return keeps_lanes && !process_.is_being_unmapped(to);
}

size_t Program::draw_os_pages() {
  return between(world_.random, 1, one_of<size_t>(world_.random, {2, 8, 8, 40, 400}));
}

Range Program::find_idle(uintptr_t start, size_t most_os_pages) {
  Range range{start, start};
  for (; range.bytes() < most_os_pages * kOsPageBytes; range.end += kOsPageBytes) {
    const OsPage& page = process_.at(range.end);
    if (!page.is_usable || page.is_being_discarded || page.users > 0 ||
        page.mapping != process_.at(start).mapping)
      break;
  }
  return range;
}

// Addresses that have only just been left are the most likely to be taken.
Range Program::find_free(size_t bytes, Range to_be_moved) {
  const Range all = process_.addresses();
  for (const uintptr_t start : {std::max(last_changed_, all.start), all.start}) {
    Range free{start, start};
    while (free.bytes() < bytes && free.end < all.end) {
      const bool is_mapped = process_.at(free.end).is_mapped;
      free.end += kOsPageBytes;
      if (is_mapped) free.start = free.end;
      if (free.bytes() == bytes && !to_be_moved.empty() && !may_move(to_be_moved, free))
        free.start += kOsPageBytes;
    }
    if (free.bytes() == bytes) return free;
  }
  return {};
}

void Program::set_usable(Range range, bool usable) {
  for (OsPage& page : process_.pages(range)) page.is_usable = usable;
}

}  // namespace pagelend::sim
