#include "ahead/scout/stand_ins.h"

#include <linux/futex.h>
#include <sys/syscall.h>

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

uint64_t bin_of(uint64_t block) { return (block - kFirstAddress) >> kRegionBits; }

}  // namespace

void StandIns::replace_in(const JobMemory& job, uint64_t image) {
  for (const auto& [name, call] : {std::pair("malloc", Call::malloc),
                                   {"calloc", Call::calloc},
                                   {"realloc", Call::realloc},
                                   {"free", Call::free},
                                   {"memalign", Call::memalign},
                                   {"aligned_alloc", Call::memalign},
                                   {"posix_memalign", Call::posix_memalign},
                                   {"pthread_mutex_lock", Call::nothing},
                                   {"pthread_mutex_trylock", Call::nothing},
                                   {"pthread_mutex_unlock", Call::nothing},
                                   {"pthread_spin_lock", Call::nothing},
                                   {"clock_gettime", Call::nothing}}) {
    if (const std::optional<uint64_t> address = find_function(job, image, name)) {
      calls_[*address] = call;
    }
  }
}

std::optional<StandIns::Call> StandIns::call_at(uint64_t address) const {
  const auto found = calls_.find(address);
  return found == calls_.end() ? std::nullopt : std::optional(found->second);
}

void StandIns::clear() {
  for (Bin& bin : heaps_[0]) {
    bin.used_bytes = 0;
    bin.freed.clear();
  }
}

void StandIns::split(size_t strand) {
  if (strand >= heaps_.size()) heaps_.resize(strand + 1);
  for (size_t number = 0; Bin & bin : heaps_[strand]) {
    bin.used_bytes = heaps_[0][number++].used_bytes;
    bin.freed.clear();
  }
}

std::optional<uint64_t> StandIns::serve(Call call, size_t strand, const Registers& registers) {
  Heap& heap = heaps_[strand];
  const uint64_t first = registers.general[kRdi];
  const uint64_t second = registers.general[kRsi];
  switch (call) {
    case Call::malloc:
      return allocate(heap, first, false);
    case Call::calloc:
      return allocate(heap, first * second, true);
    case Call::realloc:
      return reallocate(heap, first, second);
    case Call::memalign:
      return allocate(heap, std::max(first, second), false);
    case Call::posix_memalign: {
      std::byte* result = memory_.access(first, sizeof(uint64_t), true);
      if (result == nullptr) return std::nullopt;
      const uint64_t block = allocate(heap, std::max(second, registers.general[kRdx]), false);
      std::memcpy(result, &block, sizeof block);
      break;
    }
    case Call::free:
      release(heap, first);
      break;
    case Call::nothing:
      break;
  }
  return 0;
}

std::optional<uint64_t> StandIns::pretend(const Registers& registers) {
  switch (registers.general[kRax]) {
    case SYS_write:
      return registers.general[kRdx];
    case SYS_futex:
      if ((registers.general[kRsi] & ~uint64_t{FUTEX_PRIVATE_FLAG}) == FUTEX_WAKE) return 0;
      return std::nullopt;
    case SYS_getrusage:
      return 0;
    default:
      return std::nullopt;
  }
}

uint64_t StandIns::allocate(Heap& heap, uint64_t bytes, bool zeroed) {
  const uint64_t number = std::bit_width(std::max(bytes, kMinBlockBytes) - 1);
  if (number >= heap.size()) return 0;
  Bin& bin = heap[number];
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
// arbitrary, and too much or too little is copied. A long copy would displace all other lines.
std::optional<uint64_t> StandIns::reallocate(Heap& heap, uint64_t block, uint64_t bytes) {
  if (block == 0) return allocate(heap, bytes, false);
  uint64_t had = 0;
  if (bin_of(block) < heap.size()) {
    had = uint64_t{1} << bin_of(block);
    if (bytes <= had) return block;
  } else {
    const std::byte* size = memory_.access(block - sizeof had, sizeof had, false);
    if (size == nullptr) return std::nullopt;
    std::memcpy(&had, size, sizeof had);
  }
  const uint64_t moved = allocate(heap, bytes, false);
  const bool is_copied = memory_.copy(moved, block, std::min({had, bytes, memory_.bytes() / 8}));
  release(heap, is_copied ? block : moved);
  return is_copied ? std::optional(moved) : std::nullopt;
}

void StandIns::release(Heap& heap, uint64_t block) {
  if (bin_of(block) >= heap.size()) return;
  std::vector<uint64_t>& freed = heap[bin_of(block)].freed;
  if (freed.size() < kMaxFreed) freed.push_back(block);
}

}  // namespace pagelend::ahead
