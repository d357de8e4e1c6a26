#include "agent/filter/rings.h"

#include <sys/stat.h>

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
