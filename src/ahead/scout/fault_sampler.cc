#include "ahead/scout/fault_sampler.h"

#include <asm/perf_regs.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

namespace pagelend::ahead {
namespace {

/// Only the latest sample is read, but the kernel raises an interrupt each time round the ring.
constexpr size_t kRingBytes = size_t{64} << 10U;
/// A page that describes the ring, and the ring.
constexpr size_t kMappingBytes = 4096 + kRingBytes;

/// Everything but the segment registers.
constexpr uint64_t kSampledRegisters = 0xff03ff;

struct Sample {
  perf_event_header header;
  uint64_t address;
  uint64_t abi;
  uint64_t ax, bx, cx, dx, si, di, bp, sp, ip, flags;
  std::array<uint64_t, 8> r8_to_r15;
};

Fd open_event(pid_t thread) {
  perf_event_attr attributes{};
  attributes.size = sizeof attributes;
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.config = PERF_COUNT_SW_PAGE_FAULTS;
  attributes.sample_period = 1;
  attributes.sample_type = PERF_SAMPLE_ADDR | PERF_SAMPLE_REGS_USER;
  attributes.sample_regs_user = kSampledRegisters;
  attributes.exclude_kernel = 1;
  attributes.watermark = 1;
  attributes.wakeup_watermark = kRingBytes;
  return Fd(static_cast<int>(
      must(syscall(SYS_perf_event_open, &attributes, thread, -1, -1, PERF_FLAG_FD_CLOEXEC),
           "cannot sample the page faults of thread {}", thread)));
}

perf_event_mmap_page* map_ring(const Fd& event) {
  void* ring = mmap(nullptr, kMappingBytes, PROT_READ, MAP_SHARED, event.get(), 0);
  must(ring == MAP_FAILED ? -1 : 0, "cannot map the samples of page faults");
  return static_cast<perf_event_mmap_page*>(ring);
}

// Samples lack the fs base. It points at the thread's control block, which starts with its own
// address and holds the head of the thread's robust futex list a little further on.
uint64_t find_thread_pointer(pid_t thread, const JobMemory& job) {
  constexpr uint64_t kMaxDistance = 4096;
  uint64_t head = 0;
  size_t size = 0;
  if (syscall(SYS_get_robust_list, thread, &head, &size) != 0) return 0;
  for (uint64_t address = head; head - address < kMaxDistance; address -= sizeof address) {
    uint64_t word = 0;
    job.read_present(address, std::as_writable_bytes(std::span(&word, 1)));
    if (word == address && address != head) return address;
  }
  return 0;
}

}  // namespace

FaultSampler::FaultSampler(pid_t thread, const JobMemory& job)
    : event_(open_event(thread)),
      ring_(map_ring(event_)),
      thread_pointer_(find_thread_pointer(thread, job)) {}

FaultSampler::~FaultSampler() { munmap(ring_, kMappingBytes); }

std::optional<FaultSampler::Fault> FaultSampler::latest() const {
  const uint64_t start = __atomic_load_n(&ring_->data_head, __ATOMIC_ACQUIRE) - sizeof(Sample);
  const auto* data = reinterpret_cast<const std::byte*>(ring_) + ring_->data_offset;
  Sample sample{};
  auto* bytes = reinterpret_cast<std::byte*>(&sample);
  for (size_t i = 0; i < sizeof sample; ++i) bytes[i] = data[(start + i) % kRingBytes];
  if (sample.header.type != PERF_RECORD_SAMPLE || sample.abi != PERF_SAMPLE_REGS_ABI_64) {
    return std::nullopt;
  }
  Registers registers{.general = {sample.ax, sample.cx, sample.dx, sample.bx, sample.sp, sample.bp,
                                  sample.si, sample.di},
                      .rip = sample.ip,
                      .flags = sample.flags,
                      .thread_pointer = thread_pointer_};
  std::ranges::copy(sample.r8_to_r15, registers.general.begin() + 8);
  return Fault{sample.address, registers};
}

}  // namespace pagelend::ahead
