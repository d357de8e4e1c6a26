// liburing makes its own system calls, so the agent wraps the functions that make a ring.

#include <cerrno>

#include "agent/files/raw_reads.h"
#include "agent/filter/rings.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {

/// The start of liburing's `struct io_uring`.
struct LibraryRing {
  char queues[192];
  unsigned flags;
  int fd;
  unsigned features;
  int index;
};

namespace {

template <class... Args>
int call_library(const char* name, Args... args) {
  const auto function = reinterpret_cast<int (*)(Args...)>(find_after_agent(name));
  return function != nullptr ? function(args...) : -ENOSYS;
}

template <class... Rest>
int make_ring(const char* name, unsigned entries, LibraryRing* ring, io_uring_params* parameters,
              Rest... rest) {
  expect_raw_reads();
  if (!restricts_rings() || RingRequest::is_one(parameters)) {
    return call_library(name, entries, ring, parameters, rest...);
  }
  RingRequest request(*parameters);
  const int result = call_library(name, entries, ring, request.parameters(), rest...);
  if (result < 0) return result;
  if (!request.finish(ring->fd >= 0 ? ring->fd : ring->index)) {
    call_library("io_uring_queue_exit", ring);
    return -ENOSYS;
  }
  ring->flags = parameters->flags;
  return result;
}

template <class... Args>
int register_by(const iovec* buffers, unsigned count, const char* name, Args... args) {
  return static_cast<int>(pin_buffers(buffers, count, [=] { return call_library(name, args...); }));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int io_uring_queue_init(unsigned entries, LibraryRing* ring, unsigned flags) {
  io_uring_params parameters{.flags = flags};
  return make_ring("io_uring_queue_init_params", entries, ring, &parameters);
}

int io_uring_queue_init_params(unsigned entries, LibraryRing* ring, io_uring_params* parameters) {
  return make_ring("io_uring_queue_init_params", entries, ring, parameters);
}

int io_uring_queue_init_mem(unsigned entries, LibraryRing* ring, io_uring_params* parameters,
                            void* memory, size_t bytes) {
  return make_ring("io_uring_queue_init_mem", entries, ring, parameters, memory, bytes);
}

int io_uring_register_buffers(LibraryRing* ring, const iovec* buffers, unsigned count) {
  return register_by(buffers, count, "io_uring_register_buffers", ring, buffers, count);
}

int io_uring_register_buffers_tags(LibraryRing* ring, const iovec* buffers, const uint64_t* tags,
                                   unsigned count) {
  return register_by(buffers, count, "io_uring_register_buffers_tags", ring, buffers, tags, count);
}

int io_uring_register_buffers_update_tag(LibraryRing* ring, unsigned first, const iovec* buffers,
                                         const uint64_t* tags, unsigned count) {
  return register_by(buffers, count, "io_uring_register_buffers_update_tag", ring, first, buffers,
                     tags, count);
}

// Other libraries define this name too, and may fail in libc's way.
int io_uring_setup(unsigned entries, io_uring_params* parameters) {
  expect_raw_reads();
  if (!restricts_rings() || parameters == nullptr || RingRequest::is_one(parameters)) {
    return call_library("io_uring_setup", entries, parameters);
  }
  RingRequest request(*parameters);
  const int ring = call_library("io_uring_setup", entries, request.parameters());
  return ring < 0 || request.finish(ring) ? ring : -ENOSYS;
}
}
#pragma GCC visibility pop

}  // namespace pagelend::agent
