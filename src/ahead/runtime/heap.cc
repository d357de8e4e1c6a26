#include "ahead/runtime/heap.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "ahead/runtime/copies.h"

namespace pagelend::ahead::runtime {
namespace {

/// Each bin has a region of its own above those that a process can map.
constexpr uint64_t kFirstAddress = uint64_t{1} << 47U;
constexpr unsigned kRegionBits = 40;
constexpr uint64_t kMinBlockBytes = 16;
/// Up to here, clearing a used block is cheaper than copying new lines.
constexpr uint64_t kMostClearedBytes = 4 * kLineBytes;

uint64_t bin_of(uint64_t block) { return (block - kFirstAddress) >> kRegionBits; }

// Regions start at different places in the table of lines, so that their first blocks all fit.
uint64_t region_of(uint64_t bin) {
  return kFirstAddress + (bin << kRegionBits) + bin * 37 * kLineBytes;
}

// The C library reads the block's size, and that of the next unless the block has its own mapping.
bool touch_as_free_does(uint64_t block) {
  constexpr uint64_t kIsMapped = 2;
  constexpr uint64_t kMostBytes = uint64_t{32} << 20U;
  const Place header = copies().access(block - sizeof block, sizeof block, false);
  if (header == 0) return false;
  const uint64_t size = word_at(header);
  return (size & kIsMapped) != 0 || size > kMostBytes ||
         copies().access(block - sizeof block + size - size % kMinBlockBytes, sizeof block,
                         false) != 0;
}

}  // namespace

void Heap::start(const Heap* first) {
  for (size_t bin = 0; bin < kBins; ++bin) {
    used_blocks_[bin] = first == nullptr ? 0 : first->used_blocks_[bin];
    first_freed_[bin] = 0;
  }
  first_spare_ = last_taken_ = 0;
}

bool Heap::serve(StandIn call, Registers& registers) {
  const uint64_t first = registers.general[kRdi];
  const uint64_t second = registers.general[kRsi];
  uint64_t& result = registers.general[kRax] = 0;
  switch (call) {
    case StandIn::malloc:
      result = allocate(first, true);
      break;
    case StandIn::calloc:
      result = allocate(first * second, first * second <= kMostClearedBytes);
      return first * second > kMostClearedBytes || copies().fill(result, 0, first * second);
    case StandIn::realloc:
      return reallocate(first, second, result);
    case StandIn::memalign:
      result = allocate(std::max(first, second), true);
      break;
    case StandIn::posix_memalign:
      return copies().fill(first, allocate(std::max(second, registers.general[kRdx]), true),
                           sizeof first);
    case StandIn::free:
      release(first);
      return !can_be_mapped(first) || touch_as_free_does(first);
    case StandIn::clock:  // No deadline passes.
      return copies().fill(second, 0, 2 * sizeof second);
    case StandIn::nothing:
      break;
  }
  return true;
}

uint64_t Heap::allocate(uint64_t bytes, bool may_be_used) {
  const uint64_t bin = std::bit_width(std::max(bytes, +kMinBlockBytes) - 1);
  if (bin >= kBins) return 0;
  const uint16_t number = may_be_used ? first_freed_[bin] : 0;
  if (number == 0) return region_of(bin) + (uint64_t{used_blocks_[bin]++} << bin);
  first_freed_[bin] = std::exchange(freed_[number].next, std::exchange(first_spare_, number));
  return region_of(bin) + (uint64_t{freed_[number].block} << bin);
}

// The C library keeps a block's size in the word before it. With another allocator that word is
// arbitrary, and too much or too little is copied. A long copy would displace all other lines.
bool Heap::reallocate(uint64_t block, uint64_t bytes, uint64_t& result) {
  uint64_t had = 0;
  if (bin_of(block) < kBins) {
    had = uint64_t{1} << bin_of(block);
    result = block;
    if (bytes <= had) return true;
  } else if (block != 0) {
    const Place size = copies().access(block - sizeof had, sizeof had, false);
    if (size == 0) return false;
    had = word_at(size);
  }
  result = allocate(bytes, true);
  const uint64_t most = std::min(bytes, state().copies * kLineBytes / 8);
  const bool is_copied = copies().copy(result, block, std::min(had, most));
  release(is_copied ? block : result);
  return is_copied;
}

void Heap::release(uint64_t block) {
  const uint64_t bin = bin_of(block);
  if (bin >= kBins || (first_spare_ == 0 && last_taken_ + 1U == freed_.size())) return;
  const uint16_t number =
      first_spare_ != 0 ? std::exchange(first_spare_, freed_[first_spare_].next) : ++last_taken_;
  freed_[number] = {static_cast<uint32_t>((block - region_of(bin)) >> bin),
                    std::exchange(first_freed_[bin], number)};
}

}  // namespace pagelend::ahead::runtime
