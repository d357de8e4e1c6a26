#include "agent/filter/rings.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>

#include "agent/evicting/held_pages.h"
#include "agent/files/raw_reads.h"
#include "agent/filter/filters.h"
#include "agent/filter/ring_census.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

/// IORING_SETUP_REGISTERED_FD_ONLY and IORING_REGISTER_USE_REGISTERED_RING, of Linux 6.5 and 6.3.
constexpr unsigned kWithoutDescriptor = 1U << 15U;
constexpr unsigned kByIndex = 1U << 31U;
/// More than any kernel has of either kind of operation.
constexpr uint8_t kMaxOperations = 128;

/// The kernel takes no more.
constexpr unsigned kMostBuffers = 16384;
constexpr size_t kMostBufferBytes = size_t{1} << 30U;

/// The inodes of the latest rings.
std::array<std::atomic<uint32_t>, 16384> restricted;
std::atomic<size_t> restricted_count;

// Only a list of what is allowed can be given, and it must not name what the kernel lacks.
long allow_all_but_advice(int ring, unsigned flags) {
  io_uring_probe probe{};
  sys(SYS_io_uring_register, ring, IORING_REGISTER_PROBE | flags, &probe, 0);
  io_uring_restriction rules[2 * kMaxOperations];
  size_t count = 0;
  rules[count++] = {.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED, .sqe_flags = UINT8_MAX};
  for (uint8_t code = 0; code <= probe.last_op && code < kMaxOperations; ++code) {
    if (code == IORING_OP_MADVISE) continue;
    rules[count++] = {.opcode = IORING_RESTRICTION_SQE_OP, .sqe_op = code};
  }
  // No probe tells how many of these there are, so the list is shortened until it is taken.
  const size_t shortest = count;
  for (uint8_t code = 0; code < kMaxOperations / 2; ++code) {
    rules[count++] = {.opcode = IORING_RESTRICTION_REGISTER_OP, .register_op = code};
  }
  long result = -EINVAL;
  for (; result == -EINVAL && count > shortest; --count) {
    result = sys(SYS_io_uring_register, ring, IORING_REGISTER_RESTRICTIONS | flags, rules, count);
  }
  return result;
}

// The kernel reads the mask before it refuses the request.
template <class T>
bool can_read(const T* object) {
  const auto* bytes = reinterpret_cast<const char*>(object);
  return sys(SYS_rt_sigprocmask, -1, bytes, nullptr, sizeof(uint64_t)) == -EINVAL &&
         sys(SYS_rt_sigprocmask, -1, bytes + sizeof(T) - sizeof(uint64_t), nullptr,
             sizeof(uint64_t)) == -EINVAL;
}

// A huge page that has a pin cannot be split, so none of it could leave. This advice splits one of
// which it covers only a part.
void split_huge_pages_around(const iovec* buffers, unsigned count) {
  constexpr size_t kHugeBytes = size_t{2} << 20U;
  const auto split_at = [](uintptr_t edge) {
    if (edge % kHugeBytes != 0)
      sys(SYS_madvise, round_down(edge, kOsPageBytes), kOsPageBytes, MADV_COLD);
  };
  if (!restricts_rings() || count > kMostBuffers) return;
  uintptr_t end = 0;
  for (; count > 0 && can_read(buffers); --count, ++buffers) {
    const auto start = reinterpret_cast<uintptr_t>(buffers->iov_base);
    if (start != end) {
      split_at(end);
      split_at(start);
    }
    end = start + buffers->iov_len;
  }
  split_at(end);
}

}  // namespace

bool restricts_rings() { return process != nullptr; }

RingRequest::RingRequest(io_uring_params& asked) : asked_(asked), copy_{.parameters = asked} {
  copy_.parameters.flags |= IORING_SETUP_R_DISABLED;
}

bool RingRequest::finish(int ring) {
  const unsigned disabled = asked_.flags & IORING_SETUP_R_DISABLED;
  const unsigned flags = (asked_.flags & kWithoutDescriptor) != 0 ? kByIndex : 0;
  if (flags == 0) remember_as_restricted(ring);
  if (failed(allow_all_but_advice(ring, flags))) return false;
  asked_ = copy_.parameters;
  asked_.flags = (asked_.flags & ~IORING_SETUP_R_DISABLED) | disabled;
  return disabled != 0 ||
         sys(SYS_io_uring_register, ring, IORING_REGISTER_ENABLE_RINGS | flags, 0, 0) == 0;
}

long on_io_uring_setup(unsigned entries, io_uring_params* parameters) {
  if (parameters != nullptr) expect_raw_reads();
  if (!restricts_rings() || RingRequest::is_one(parameters)) {
    return sys(SYS_io_uring_setup, entries, parameters);
  }
  // Programs ask in this way whether the kernel has rings.
  if (parameters == nullptr) return sys(SYS_io_uring_setup, entries, RingRequest::kMisalignment);
  RingRequest request(*parameters);
  const long ring = sys(SYS_io_uring_setup, entries, request.parameters());
  if (failed(ring) || request.finish(static_cast<int>(ring))) return ring;
  if ((parameters->flags & kWithoutDescriptor) == 0) sys(SYS_close, ring);
  return -ENOSYS;
}

// Before Linux 6.2, a long-term pin fails on a page for which it would have to wait. A fork may
// protect the pages again.
long pin_buffers(const iovec* buffers, unsigned count, long (*pin)(const void*), const void* call) {
  constexpr int kMaxTries = 8;
  split_huge_pages_around(buffers, count);
  long result = pin(call);
  if (result != -EFAULT || !restricts_rings() || count > kMostBuffers) return result;
  const auto each = [&](const auto& visit) {
    for (unsigned i = 0; i < count && can_read(&buffers[i]); ++i) {
      if (buffers[i].iov_len - 1 < kMostBufferBytes) visit(buffers[i].iov_base, buffers[i].iov_len);
    }
  };
  each(hold_pages);
  for (int left = kMaxTries; left > 0 && result == -EFAULT; --left) {
    each([](const void* base, size_t bytes) {
      const auto start = reinterpret_cast<uintptr_t>(base);
      advise({round_down(start, kOsPageBytes), start + bytes}, MADV_POPULATE_WRITE);
    });
    result = pin(call);
  }
  each(release_pages);
  return result;
}

long on_io_uring_register(unsigned ring, unsigned request, const void* argument, unsigned count) {
  const auto call = [=] { return sys(SYS_io_uring_register, ring, request, argument, count); };
  const auto pin_listed = [&](const auto* list) {
    return can_read(list) ? pin_buffers(std::bit_cast<const iovec*>(list->data), list->nr, call)
                          : call();
  };
  switch (request & ~kByIndex) {
    case IORING_REGISTER_BUFFERS:
      return pin_buffers(static_cast<const iovec*>(argument), count, call);
    case IORING_REGISTER_BUFFERS2:
      return pin_listed(static_cast<const io_uring_rsrc_register*>(argument));
    case IORING_REGISTER_BUFFERS_UPDATE:
      return pin_listed(static_cast<const io_uring_rsrc_update2*>(argument));
    default:
      return call();
  }
}

long on_pidfd_getfd(int pidfd, int fd, unsigned flags) {
  const long taken = take_descriptor(pidfd, fd, flags);
  if (failed(taken) || !restricts_rings() || !is_unrestricted_ring(static_cast<int>(taken))) {
    return taken;
  }
  sys(SYS_close, taken);
  return -EPERM;
}

void remember_as_restricted(int ring) {
  struct stat file{};
  if (failed(sys(SYS_fstat, ring, &file))) return;
  restricted[restricted_count++ % restricted.size()] = static_cast<uint32_t>(file.st_ino);
}

bool is_restricted(uint64_t inode) {
  const auto* end = restricted.cbegin() + std::min(restricted_count.load(), restricted.size());
  return std::find(restricted.cbegin(), end, static_cast<uint32_t>(inode)) != end;
}

}  // namespace pagelend::agent
