#pragma once

#include <sys/uio.h>

#include <mutex>

#include "job_record.h"
#include "jobs/ring.h"

namespace promises {

// Has the kernel write cells through a pin, which no write protection stops. A child of a fork
// needs its own.
class PinnedWrites {
 public:
  PinnedWrites() : file_(open(".", O_TMPFILE | O_RDWR | O_DIRECT, 0600)) {
    require(file_ >= 0 && ring_.exists(), "O_DIRECT and io_uring");
  }

  void write(Cell& to, Cell content) {
    if (content[0] % 8 == 0) {
      through_disk(to, content);
      return;
    }
    const iovec from{&content, sizeof content};
    const iovec into{&to, sizeof to};
    require(process_vm_writev(getpid(), &from, 1, &into, 1, 0) == sizeof to, "process_vm_writev");
  }

 private:
  static constexpr size_t kPage = 8192;

  void through_disk(Cell& to, const Cell& content) {
    alignas(sizeof(Cell)) const Cell aligned = content;
    io_uring_sqe request{.opcode = IORING_OP_READ, .fd = file_, .len = sizeof to};
    request.addr = reinterpret_cast<uintptr_t>(&to);
    const std::scoped_lock alone(mutex_);
    require(pwrite(file_, &aligned, sizeof aligned, 0) == sizeof aligned, "pwrite");
    ring_.submit(request);
    // Or a page would hardly ever be a victim while it is pinned.
    require(madvise(&to - request.addr % kPage / sizeof to, kPage, MADV_PAGEOUT) == 0, "madvise");
    const int result = ring_.result();
    errno = -result;
    require(result == sizeof to, "a ring's read");
  }

  int file_;
  kit::Ring ring_;
  std::mutex mutex_;
};

}  // namespace promises
