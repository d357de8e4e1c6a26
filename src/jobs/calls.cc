#include "jobs/calls.h"

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {

using Kind = job::Call::Kind;

std::optional<int64_t> Calls::carry_out(const Call& call) {
  const Range range = call.range;
  if (!call.has_valid_range() && !(call.kind == Kind::hide && range.empty())) return -EINVAL;
  switch (call.kind) {
    case Kind::map:
      return paging_.map({.range = range});
    case Kind::grow:
      return paging_.grow(range);
    case Kind::on_fork:
      space_.set_fork_advice(range, static_cast<int>(call.value));
      return 0;
    case Kind::lock:
      return lock(range);
    case Kind::has_locks:
      return locked_bytes(pid) > 0 ? 1 : 0;
    case Kind::pin:
      for (const uintptr_t address : {range.start, range.end - 1}) {
        if (const PageRef page = space_.page_at(address)) page->pinned = true;
      }
      return 0;
    case Kind::unpin:
      unpin(range);
      return 0;
    case Kind::touch:
      return touch(range.start, call.value != 0) ? 1 : 0;
    case Kind::will_need:
      advice_.will_need(range);
      return 0;
    case Kind::page_out:
      page_out(range);
      return 0;
    case Kind::hide:
      return static_cast<int64_t>(advice_.hide(range));
    case Kind::search:
      search_(range);
      return 0;
    case Kind::count_hidden:
      return count_hidden(std::min(call.value, job::kEverywhere.end));
    case Kind::skip_untouched: {
      const Chunk* next = space_.table().following(range.start);
      const Range touched = next != nullptr ? range.within(next->range) : Range{};
      return static_cast<int64_t>((touched.empty() ? range.end : touched.start) - range.start);
    }
    default:
      return -EINVAL;
  }
}

// No fault need tell of a page that a reader has left in a new mapping. Once found, it can leave
// too. A vast reserve is not worth the search.
void Calls::page_out(Range range) {
  constexpr size_t kMostSearchedBytes = size_t{256} << 20U;
  for (const Range part : paging_.faults().fresh_mappings().within(range)) {
    if (part.bytes() <= kMostSearchedBytes) search_(part);
  }
  advice_.page_out(range);
}

void Calls::unpin(Range range) {
  for (Chunk* chunk : space_.table().overlapping(range)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if (range.within(page.range()) == page.range()) page->pinned = false;
    }
  }
}

bool Calls::touch(uintptr_t address, bool writes) {
  const PageRef page = space_.page_at(address);
  if (!page || (writes && page.chunk->file)) return false;
  const bool is_in_place = page->resident() && !page->use.ordered;
  // Half of a resident page may never have been touched.
  if (is_in_place && !page.is_read_only())
    paging_.faults().serve({.address = address, .seen = timers_.now()});
  if (is_in_place && !writes) return false;
  // A dirty page can be write-protected too, by a fork or by an eviction that came to nothing.
  const bool is_ready = is_in_place && page->state == Page::State::dirty;
  const bool is_protected = writes && page->resident();
  paging_.faults().serve(
      {.address = address, .write = writes, .protection = is_protected, .seen = timers_.now()});
  return !is_ready;
}

// A count is slow, so there is one for each 32nd of the job's memory that loses its access.
int64_t Calls::count_hidden(size_t bytes) {
  quota_.hidden_bytes += bytes - std::exchange(hidden_bytes_, bytes);
  const size_t limit = quota_.limit() * kPageBytes;
  const auto step = static_cast<int64_t>(limit / 32);
  return quota_.hidden_bytes > limit / 4 ? -step : step;
}

// Keys and the like are locked as asked. Whatever else gets locked, eviction leaves where it is.
int64_t Calls::lock(Range range) {
  size_t bytes = 0;
  for (const Area& area : space_.areas().within(range)) bytes += area.range.bytes();
  if (bytes == 0 || locked_bytes(pid) + bytes <= quota_.limit() * kPageBytes / 8) return 1;
  status_.note("mlock asked for more than an eighth of the job's memory, which stayed paged");
  return 0;
}

}  // namespace pagelend::pager
