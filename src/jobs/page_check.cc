#include "jobs/page_check.h"

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

/// Each takes another fork in the middle of the check, for which faults do not wait.
constexpr size_t kMaxAttempts = 1000;
/// After those, whatever moves during the check counts as present and written, and is loaded once.
constexpr size_t kAttemptsToAvoidMoves = 2;
constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62U;
constexpr uint64_t kWriteProtected = uint64_t{1} << 57U;

}  // namespace

PageCheck::PageCheck(Timers& timers, BlockingCalls blocking, JobStatus& status, AddressSpace& space,
                     ProcessMemory& memory, Paging& paging)
    : blocking_(blocking),
      status_(status),
      space_(space),
      memory_(memory),
      paging_(paging),
      await_calm_(timers, [this] { paging_.changes().apply(); }) {}

void PageCheck::start(const ProcessHandle& process) {
  process_ = process;
  if (is_due_) queue_step();
}

void PageCheck::queue_step() {
  has_asked_ = false;
  seen_.reset();
  paging_.queue_step([this] { return advance(); });
}

// The kernel shows the mappings as they are after the changes that wait behind this step. What an
// unmap or a discard has touched is emptied anyway, unless a fork copies it first.
bool PageCheck::advance() {
  if (paging_.agent()->orders().busy()) return false;
  const bool is_disturbed = paging_.changes().has_forks() ||
                            (attempts_ < kAttemptsToAvoidMoves && paging_.changes().has_moves());
  if (!has_asked_ && !is_disturbed) ask_kernel();
  if (has_asked_ && !seen_) return false;
  if (memory_.has_event()) {
    await_calm_.start_in(kRetryDelay);
    return false;
  }
  if (!seen_ || is_disturbed) {
    if (++attempts_ == kMaxAttempts)
      status_.fail("it kept forking while a new daemon was taking it over");
    queue_step();
    return true;
  }
  if (!seen_->is_whole) {
    if (memory_.status_at(seen_->ranges.front()) == ProcessMemory::Status::dead) return true;
    // Memory that outlives its agent needs no check, and the step is dropped then.
    if (process_.is_alive())
      status_.fail("the node's new daemon cannot see which pages one of its processes has");
    return false;
  }
  assume_worst_of_moved(*seen_);
  correct(*seen_);
  seen_.reset();
  is_due_ = false;
  return true;
}

// The kernel may have shown the place that such memory has left. What a move replaces is lost
// anyway.
void PageCheck::assume_worst_of_moved(Seen& seen) const {
  const AreaMap moved = paging_.changes().left_by_moves();
  size_t first = 0;
  for (const Range range : seen.ranges) {
    for (const Area& area : moved.within(range)) {
      for (uintptr_t at = area.range.start; at < area.range.end; at += kOsPageBytes) {
        const size_t half = first + (at - range.start) / kOsPageBytes;
        seen.present[half] = seen.writable[half] = true;
      }
    }
    first += range.bytes() / kOsPageBytes;
  }
}

std::vector<Range> PageCheck::chunks_in(Range range) const {
  std::vector<Range> ranges;
  for (const Chunk* chunk : space_.table().overlapping_as_they_are(range)) {
    if (chunk->image) continue;
    if (ranges.empty() || ranges.back().end != chunk->range.start) ranges.push_back(chunk->range);
    ranges.back().end = chunk->range.end;
  }
  return ranges;
}

void PageCheck::ask_kernel() {
  has_asked_ = true;
  blocking_.fetch(
      [process = process_, ranges = chunks_in(job::kEverywhere)] { return look(process, ranges); },
      lifetime_.guard([this](const Seen& seen) {
        seen_ = seen;
        paging_.changes().apply();
      }));
}

PageCheck::Seen PageCheck::look(const ProcessHandle& process, std::vector<Range> ranges) {
  Seen seen{std::move(ranges)};
  const Fd pagemap = open_pagemap(process);
  std::array<uint64_t, 2048> room{};
  for (Range rest : seen.ranges) {
    while (!rest.empty() && seen.is_whole) {
      const auto entries =
          std::span(room).first(std::min(room.size(), rest.bytes() / kOsPageBytes));
      const auto offset = static_cast<off_t>(rest.start / kOsPageBytes * sizeof(uint64_t));
      seen.is_whole = pread(pagemap.get(), entries.data(), entries.size_bytes(), offset) ==
                      std::ssize(std::as_bytes(entries));
      for (const uint64_t entry : entries) {
        seen.present.push_back((entry & kPresentOrSwapped) != 0);
        seen.writable.push_back((entry & kPresentOrSwapped) != 0 && (entry & kWriteProtected) == 0);
      }
      rest.start += entries.size() * kOsPageBytes;
    }
  }
  return seen;
}

void PageCheck::correct(const Seen& seen) {
  size_t half = 0;
  for (const Range range : seen.ranges) {
    for (const Chunk* chunk : space_.table().overlapping_as_they_are(range)) {
      const size_t first = std::exchange(half, half + chunk->range.bytes() / kOsPageBytes);
      const auto at = [&](size_t each) {
        return seen.present.begin() + static_cast<ptrdiff_t>(each);
      };
      if (!chunk->is_folded() || std::any_of(at(first), at(half), std::identity()))
        correct_chunk(space_.table().find(chunk->range.start), seen, first);
    }
  }
}

// An untouched page that is present stays the kernel's, since a discard may be about to empty it.
void PageCheck::correct_chunk(PageRef page, const Seen& seen, size_t half) {
  for (; page; page = page.next()) {
    const size_t first = std::exchange(half, half + page.range().bytes() / kOsPageBytes);
    if (page->source == Page::Source::zeros) continue;
    if (!page->resident() && (seen.present[first] || seen.present[half - 1])) {
      if (PageObserver* lines = space_.residency().observer) lines->changing(page.range());
      space_.mark_incomplete(page);
    }
    if (page->resident() && !page.chunk->file && (seen.writable[first] || seen.writable[half - 1]))
      space_.make_dirty(page);
  }
}

}  // namespace pagelend::pager
