#pragma once

// IORING_OP_MADVISE can install a guard or give fork advice, and no seccomp filter sees it. So the
// agent restricts each ring to the other operations. That is possible only before the ring is
// enabled, so a filter of filter_code.h refuses rings that the agent does not make.

#include <linux/io_uring.h>
#include <sys/uio.h>

#include <cstdint>

namespace pagelend::agent {

/// Whether this process's rings must be restricted.
bool restricts_rings();

/// A copy of a program's parameters that asks for a disabled ring, and that the filter lets pass.
class RingRequest {
 public:
  /// The filter knows it by its address, since no other is so misaligned.
  static constexpr uint32_t kMisalignment = 7;
  static bool is_one(const void* parameters) {
    return reinterpret_cast<uintptr_t>(parameters) % 8 == kMisalignment;
  }

  explicit RingRequest(io_uring_params& asked);
  void* parameters() { return &copy_.parameters; }

  /// Restricts the new ring, and makes it and the program's parameters what they would have been.
  /// `ring` is what io_uring_setup gave. If this fails, the ring is still disabled.
  bool finish(int ring);

 private:
  struct __attribute__((packed, aligned(8))) Misaligned {
    char unused[kMisalignment];
    io_uring_params parameters;
  };

  io_uring_params& asked_;
  Misaligned copy_;
};

long on_io_uring_setup(unsigned entries, io_uring_params* parameters);

/// Registers these by `pin`, which gives a negative errno on failure, and may be called again.
long pin_buffers(const iovec* buffers, unsigned count, long (*pin)(const void*), const void* call);
template <class Call>
long pin_buffers(const iovec* buffers, unsigned count, const Call& call) {
  const auto pin = [](const void* same) -> long { return (*static_cast<const Call*>(same))(); };
  return pin_buffers(buffers, count, pin, &call);
}
long on_io_uring_register(unsigned ring, unsigned request, const void* argument, unsigned count);

/// Refuses a ring that another process has made, with EPERM.
long on_pidfd_getfd(int pidfd, int fd, unsigned flags);

/// Call it for a ring through which this process can submit no advice.
void remember_as_restricted(int ring);

/// Whether this process, or one that it was forked from, has restricted the ring.
bool is_restricted(uint64_t inode);

}  // namespace pagelend::agent
