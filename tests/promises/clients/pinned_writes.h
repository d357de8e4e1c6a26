#pragma once

#include <sys/uio.h>

#include <mutex>
#include <utility>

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

  // They stay pinned until `release`. No other thread may write meanwhile.
  void hold(std::span<Cell> cells) {
    const iovec buffer{cells.data(), cells.size_bytes()};
    require(syscall(SYS_io_uring_register, ring_.fd(), IORING_REGISTER_BUFFERS, &buffer, 1) == 0,
            "a ring's buffer");
    holds_ = true;
  }

  void release() {
    if (!std::exchange(holds_, false)) return;
    require(syscall(SYS_io_uring_register, ring_.fd(), IORING_UNREGISTER_BUFFERS, nullptr, 0) == 0,
            "a ring's buffer");
  }

  void write(Cell& to, Cell content) {
    if (holds_) {
      to = {};  // A write through an old pin would not cancel MADV_FREE.
      through_disk(to, content, IORING_OP_READ_FIXED);
      return;
    }
    if (content[0] % 8 == 0) {
      through_disk(to, content, IORING_OP_READ);
      return;
    }
    if (content[0] % 32 == 1) {
      through_pread(to, content);
      return;
    }
    const iovec from{&content, sizeof content};
    const iovec into{&to, sizeof to};
    require(process_vm_writev(getpid(), &from, 1, &into, 1, 0) == sizeof to, "process_vm_writev");
  }

 private:
  void through_disk(Cell& to, const Cell& content, uint8_t opcode) {
    alignas(sizeof(Cell)) const Cell aligned = content;
    io_uring_sqe request{.opcode = opcode, .fd = file_, .len = sizeof to};
    request.addr = reinterpret_cast<uintptr_t>(&to);
    const std::scoped_lock alone(mutex_);
    require(pwrite(file_, &aligned, sizeof aligned, 0) == sizeof aligned, "pwrite");
    ring_.submit(request);
    // Or a page would hardly ever be a victim while it is pinned.
    evict(to);
    const int result = ring_.result();
    errno = -result;
    require(result == sizeof to, "a ring's read");
  }

  // The disk also reads the cell back, so a stale page under its pin would spoil the cell.
  void through_pread(Cell& to, const Cell& content) {
    alignas(sizeof(Cell)) const Cell aligned = content;
    const std::scoped_lock alone(mutex_);
    for (const Cell* from : {&aligned, static_cast<const Cell*>(&to)}) {
      require(pwrite(file_, from, sizeof to, 0) == sizeof to, "pwrite");
      require(pread(file_, &to, sizeof to, 0) == sizeof to, "pread");
      evict(to);
    }
  }

  int file_;
  kit::Ring ring_;
  std::mutex mutex_;
  bool holds_ = false;
};

}  // namespace promises
