#include "heap/unpaged/untouched_blocks.h"

#include <bit>

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

/// Each makes two more of the process's mappings, of which the kernel allows 65,530.
constexpr size_t kMaxRanges = 4096;
/// This much is reserved for a buffer of which only the start may ever be used.
constexpr size_t kSmallBlockBytes = size_t{256} << 10U;

}  // namespace

void UntouchedBlocks::inherit(const UntouchedBlocks& parent) {
  ranges_ = parent.ranges_;
  bytes_ = parent.bytes_;
  for (const Area& area : ranges_.within(job::kEverywhere)) kept_.follow(ranges_, area.range);
}

void UntouchedBlocks::inherit(const kept::Estate::Node& earlier) {
  if (block_bytes_ == 0) return;
  for (const auto& area : earlier.all<kept::Area>()) put({area->start, area->end});
}

void UntouchedBlocks::put(Range range) {
  forget(range);
  ranges_.put({.range = range});
  kept_.follow(ranges_, range);
  bytes_ += range.bytes();
}

// A run ends well below the next page, since that may be the stack of a thread that is in a hook.
std::vector<Range> UntouchedBlocks::find_in(const ProcessHandle& process) {
  constexpr size_t kLeastBytes = 4 * kSmallBlockBytes;
  std::vector<Range> runs;
  const Fd pagemap = open_pagemap(process);
  for (const KernelMapping& mapping : read_mappings(process, "smaps")) {
    if (!mapping.is_agents() || !mapping.writable ||
        mapping.resident_bytes + kLeastBytes > mapping.range.bytes() ||
        std::ranges::any_of(std::array{"um", "wf", "dc"},
                            [&](auto flag) { return mapping.has_flag(flag); })) {
      continue;
    }
    const uintptr_t last = round_down(mapping.range.end, kSmallBlockBytes);
    for (uintptr_t at = round_up(mapping.range.start, kSmallBlockBytes);
         at + kLeastBytes <= last;) {
      const std::vector<uintptr_t> next = populated_halves(pagemap, {at, last}, 1);
      const uintptr_t end = round_down(next.empty() ? last : next.front(), kSmallBlockBytes);
      if (end - at >= kLeastBytes) runs.push_back({at, end - kSmallBlockBytes});
      at = end + kLeastBytes;
    }
  }
  return runs;
}

// A late call fails only if the mapping has gone, or the process can have no more.
bool UntouchedBlocks::add(Range mapping) {
  forget(mapping);
  if (block_bytes_ == 0 || ranges_.size() >= kMaxRanges || userfault_.lock().is_stalled() ||
      userfault_.watch(mapping) == false)
    return false;
  put(mapping);
  return true;
}

size_t UntouchedBlocks::block_at(uintptr_t address, Size size) const {
  if (size == Size::large || ranges_.size() >= kMaxRanges) return block_bytes_;
  if (size == Size::small) return kSmallBlockBytes;
  const Range closed = around(address);
  const Area* below = ranges_.below(closed.start);
  const size_t behind = closed.start - (below != nullptr ? below->range.end : 0);
  return std::clamp(std::bit_floor(behind), kSmallBlockBytes, block_bytes_);
}

bool UntouchedBlocks::touch(uintptr_t address, Size size, Reservation& own) {
  const size_t block = block_at(address, size);
  const uintptr_t start = round_down(address, block);
  return open(around(address).within({start, start + block}), own);
}

// The kernel wakes the threads that wait in a range when it is no longer watched.
bool UntouchedBlocks::open(Range range, Reservation& own) {
  for (const Area& part : ranges_.within(range)) {
    const size_t pages = round_up(part.range.bytes(), kPageBytes) / kPageBytes;
    if (!own.try_grow(pages)) return false;
    userfault_.unwatch(part.range) ? forget(part.range) : own.shrink(pages);
  }
  return true;
}

void UntouchedBlocks::forget(Range range) {
  for (const Area& part : ranges_.within(range)) bytes_ -= part.range.bytes();
  ranges_.erase(range);
  kept_.follow(ranges_, range);
}

// A child that is forked in the middle of a takeover may have evicted pages in these blocks.
bool UntouchedBlocks::open_all(const AreaMap& paged) {
  for (const Area& area : paged.within(job::kEverywhere)) forget(area.range);
  for (const Area& part : ranges_.within(job::kEverywhere)) {
    if (!userfault_.unwatch(part.range)) return false;
    forget(part.range);
  }
  return true;
}

}  // namespace pagelend::pager
