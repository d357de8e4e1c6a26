#pragma once

#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <atomic>

#include "kit.h"

namespace kit {

/// An io_uring ring that runs one request at a time.
class Ring {
 public:
  using Setup = std::function<long(io_uring_params*)>;
  static long through_libc(io_uring_params* layout) {
    return syscall(SYS_io_uring_setup, 1, layout);
  }

  explicit Ring(const Setup& setup = through_libc, unsigned flags = 0)
      : layout_{.flags = flags}, fd_(static_cast<int>(setup(&layout_))) {
    EXPECT(layout_.flags == flags);
    if (!exists()) return;
    queues_ = map(kHalf, kReadWrite, MAP_SHARED, fd_, IORING_OFF_SQ_RING);
    request_ = map(kHalf, kReadWrite, MAP_SHARED, fd_, IORING_OFF_SQES);
  }

  bool exists() const { return fd_ >= 0; }
  int fd() const { return fd_; }

  int run(const io_uring_sqe& request) {
    submit(request);
    return result();
  }

  void submit(const io_uring_sqe& request) {
    std::memcpy(request_, &request, sizeof request);
    ++word(layout_.sq_off.tail);
    EXPECT(syscall(SYS_io_uring_enter, fd_, 1, 0, IORING_ENTER_SQ_WAKEUP, nullptr, 0) == 1);
  }

  int result() {
    while (word(layout_.cq_off.head) == word(layout_.cq_off.tail)) {
      const long waited =
          syscall(SYS_io_uring_enter, fd_, 0, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
      EXPECT(waited == 0 || errno == EINTR);
    }
    const uint32_t done = word(layout_.cq_off.head)++ % layout_.cq_entries;
    return reinterpret_cast<io_uring_cqe*>(queues_ + layout_.cq_off.cqes)[done].res;
  }

 private:
  std::atomic_ref<uint32_t> word(uint32_t at) const {
    return std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_ + at));
  }

  io_uring_params layout_;
  int fd_;
  char* queues_ = nullptr;
  char* request_ = nullptr;
};

inline io_uring_sqe advice_request(char* memory, uint32_t bytes, int advice) {
  io_uring_sqe request{.opcode = IORING_OP_MADVISE, .len = bytes};
  request.addr = reinterpret_cast<uintptr_t>(memory);
  request.fadvise_advice = advice;
  return request;
}

}  // namespace kit
