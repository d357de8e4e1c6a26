#include "ahead/scout/stacks.h"

#include <asm/hwcap2.h>
#include <asm/prctl.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "ahead/messages.h"

namespace pagelend::ahead {
namespace {

constexpr uint64_t kReach = uint64_t{1} << 32U;
/// From the stack pointer at the start.
constexpr uint64_t kBytesBelow = 768 << 10;
constexpr uint64_t kBytesAbove = 192 << 10;
constexpr uint64_t kNearBytes = 12 << 10;
/// Not a power of two, so that the strands' frames spread over the processor's caches.
constexpr uint64_t kStride = kBytesBelow + kBytesAbove + 3 * kSmallPageBytes;
constexpr uint64_t kReservedBytes = 2 * kReach + (kMaxStrands + 1) * kStride;
constexpr uint64_t kRedZoneBytes = 128;

}  // namespace

Stacks::Stacks()
    : reserved_(static_cast<std::byte*>(
          mmap(nullptr, kReservedBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  must(reserved_ == MAP_FAILED ? -1 : 0, "cannot reserve addresses for stacks");
  madvise(reserved_, kReservedBytes, MADV_NOHUGEPAGE);
  must(mprotect(reserved_ + kReach, kMaxStrands * kStride, PROT_READ | PROT_WRITE),
       "cannot map stacks");
}

Stacks::~Stacks() { munmap(reserved_, kReservedBytes); }

std::byte* Stacks::at(size_t strand, uint64_t address) const {
  return reserved_ + kReach + strand * kStride + (address - bottom_);
}

// A large frame may have pages that were never touched. A thread's stack ends at its control block.
void Stacks::load(const JobMemory& job, const Registers& registers, bool long_lived) {
  pointer_ = registers.general[kRsp];
  const uint64_t first = line_of(pointer_ - kRedZoneBytes);
  const uint64_t most = long_lived ? kBytesAbove : kNearBytes;
  const uint64_t bytes = line_of(std::min(most, registers.thread_pointer - first)) + kLineBytes;
  bottom_ = first - kBytesBelow;
  tops_[0] = first + bytes;
  for (MutableBytes rest(at(0, first), bytes); !rest.empty();) {
    const uint64_t address = tops_[0] - rest.size();
    size_t done = job.read_present(address, rest);
    if (done == 0) {
      done = std::min(rest.size(), kSmallPageBytes - address % kSmallPageBytes);
      // Writing would take memory.
      static constexpr std::array<std::byte, kSmallPageBytes> kZeros{};
      if (std::memcmp(rest.data(), kZeros.data(), done) != 0) std::memset(rest.data(), 0, done);
    }
    rest = rest.subspan(done);
  }
  use(0);
}

void Stacks::split(size_t strand, uint64_t stack_pointer) {
  tops_[strand] = bottom_;
  if (!has(0, stack_pointer)) return;
  tops_[strand] = std::min(tops_[0], line_of(stack_pointer + kNearBytes));
  std::copy_n(at(0, stack_pointer), tops_[strand] - stack_pointer, at(strand, stack_pointer));
}

void Stacks::use(size_t strand) const {
  static const bool is_direct = (getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) != 0;
  const uint64_t base = reinterpret_cast<uint64_t>(at(strand, pointer_)) - pointer_ % kReach;
  if (is_direct) {
    asm volatile("wrgsbase %0" : : "r"(base) : "memory");
  } else {
    syscall(SYS_arch_prctl, ARCH_SET_GS, base);
  }
}

}  // namespace pagelend::ahead
