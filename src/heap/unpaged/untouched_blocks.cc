#include "heap/unpaged/untouched_blocks.h"

#include <bit>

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
}

bool UntouchedBlocks::add(Range mapping) {
  forget(mapping);
  if (block_bytes_ == 0 || ranges_.size() >= kMaxRanges || !userfault_.watch(mapping)) return false;
  ranges_.put({.range = mapping});
  bytes_ += mapping.bytes();
  return true;
}

size_t UntouchedBlocks::block_at(uintptr_t address, Size size) const {
  if (size == Size::large || ranges_.size() >= kMaxRanges) return block_bytes_;
  if (size == Size::small) return kSmallBlockBytes;
  const Range closed = ranges_.find(address)->range;
  const Area* below = ranges_.below(closed.start);
  const size_t behind = closed.start - (below != nullptr ? below->range.end : 0);
  return std::clamp(std::bit_floor(behind), kSmallBlockBytes, block_bytes_);
}

bool UntouchedBlocks::touch(uintptr_t address, Size size, Reservation& own) {
  const size_t block = block_at(address, size);
  const uintptr_t start = round_down(address, block);
  return open(ranges_.find(address)->range.within({start, start + block}), own);
}

// The kernel wakes the threads that wait in a range when it is no longer watched.
bool UntouchedBlocks::open(Range range, Reservation& own) {
  for (const Area& part : ranges_.within(range)) {
    if (!own.try_grow(round_up(part.range.bytes(), kPageBytes) / kPageBytes)) return false;
    userfault_.unwatch(part.range);
    forget(part.range);
  }
  return true;
}

void UntouchedBlocks::forget(Range range) {
  for (const Area& part : ranges_.within(range)) bytes_ -= part.range.bytes();
  ranges_.erase(range);
}

// A child that is forked in the middle of a takeover may have evicted pages in these blocks.
void UntouchedBlocks::open_all(const AreaMap& paged) {
  for (const Area& area : paged.within(job::kEverywhere)) forget(area.range);
  for (const Area& part : ranges_.within(job::kEverywhere)) userfault_.unwatch(part.range);
  forget(job::kEverywhere);
}

}  // namespace pagelend::pager
