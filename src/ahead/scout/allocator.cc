#include "ahead/scout/allocator.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "ahead/scout/symbols.h"

namespace pagelend::ahead {
namespace {

/// Bin n has the blocks of 2^n bytes, in a region of its own above those that a process can map.
constexpr uint64_t kFirstAddress = uint64_t{1} << 47U;
constexpr unsigned kRegionBits = 40;
constexpr uint64_t kMinBlockBytes = 16;
constexpr size_t kMaxFreed = 1024;
/// `realloc` copies no more than this, since the copy would displace all other lines.
constexpr uint64_t kMaxCopyBytes = kScoutDataBytes / 8;

uint64_t bin_of(uint64_t block) { return (block - kFirstAddress) >> kRegionBits; }

}  // namespace

void Allocator::replace_in(const JobMemory& job, uint64_t image) {
  for (const auto& [name, call] : {std::pair("malloc", Call::malloc),
                                   {"calloc", Call::calloc},
                                   {"realloc", Call::realloc},
                                   {"free", Call::free}}) {
    if (const std::optional<uint64_t> address = find_function(job, image, name)) {
      calls_[*address] = call;
    }
  }
}

std::optional<Allocator::Call> Allocator::call_at(uint64_t address) const {
  const auto found = calls_.find(address);
  return found == calls_.end() ? std::nullopt : std::optional(found->second);
}

void Allocator::clear() {
  for (Bin& bin : bins_) {
    bin.used_bytes = 0;
    bin.freed.clear();
  }
}

void Allocator::serve(Call call, Registers& registers) {
  auto& general = registers.general;
  const uint64_t first = general[kRdi];
  const uint64_t second = general[kRsi];
  switch (call) {
    case Call::malloc:
      general[kRax] = allocate(first, false);
      break;
    case Call::calloc:
      general[kRax] = allocate(first * second, true);
      break;
    case Call::realloc:
      general[kRax] = reallocate(first, second);
      break;
    case Call::free:
      release(first);
  }
  registers.rip = word_at(general[kRsp]);
  general[kRsp] += sizeof(uint64_t);
}

uint64_t Allocator::allocate(uint64_t bytes, bool zeroed) {
  const uint64_t number = std::bit_width(std::max(bytes, kMinBlockBytes) - 1);
  if (number >= bins_.size()) return 0;
  Bin& bin = bins_[number];
  if (!zeroed && !bin.freed.empty()) {
    const uint64_t block = bin.freed.back();
    bin.freed.pop_back();
    return block;
  }
  // Regions start at different places in the table of lines, so that their first blocks all fit.
  const uint64_t region = kFirstAddress + (number << kRegionBits) + number * 37 * kLineBytes;
  return region + std::exchange(bin.used_bytes, bin.used_bytes + (uint64_t{1} << number));
}

// The C library keeps a block's size in the word before it. With another allocator that word is
// arbitrary, and too much or too little is copied.
uint64_t Allocator::reallocate(uint64_t block, uint64_t bytes) {
  if (block == 0) return allocate(bytes, false);
  const bool is_ours = bin_of(block) < bins_.size();
  const uint64_t had = is_ours ? uint64_t{1} << bin_of(block) : word_at(block - sizeof(uint64_t));
  if (is_ours && bytes <= had) return block;
  const uint64_t moved = allocate(bytes, false);
  memory_.copy(moved, block, std::min({had, bytes, kMaxCopyBytes}));
  release(block);
  return moved;
}

void Allocator::release(uint64_t block) {
  if (bin_of(block) >= bins_.size()) return;
  std::vector<uint64_t>& freed = bins_[bin_of(block)].freed;
  if (freed.size() < kMaxFreed) freed.push_back(block);
}

uint64_t Allocator::word_at(uint64_t address) {
  uint64_t word = 0;
  std::memcpy(&word, memory_.access(address, sizeof word, false), sizeof word);
  return word;
}

}  // namespace pagelend::ahead
