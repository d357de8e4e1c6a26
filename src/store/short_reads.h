#pragma once

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <array>
#include <unordered_map>

#include "core/base/lifetime.h"
#include "os/event_loop.h"
#include "os/workers.h"
#include "store/disk.h"

namespace pagelend {

/// Hands short reads to the kernel in batches, and hears of their end on the loop's thread. Through
/// a worker each would cost two wake-ups, which is as long as a flash disk takes. A batch goes in
/// on another thread, since even with RWF_NOWAIT a file system may first wait for its own tables.
/// For files on the store's disk only, since they share those few threads.
class ShortReads {
 public:
  /// False if the read was not made in full, for whatever reason: a worker should make it.
  using Done = std::function<void(bool whole)>;

  static bool suits(const Transfer& transfer);

  explicit ShortReads(EventLoop& loop);
  ShortReads(const ShortReads&) = delete;
  ShortReads& operator=(const ShortReads&) = delete;
  /// Waits for the reads that the kernel has, and answers none.
  ~ShortReads();

  /// Calls `done` once, later. The file and the transfer's memory last until then.
  void start(int fd, const Transfer& transfer, Done done);

 private:
  static constexpr size_t kMaxPieces = 8;
  struct Read {
    iocb block;
    std::array<iovec, kMaxPieces> vectors;
    size_t bytes;
    Done done;
  };

  void submit();
  void collect();
  void finish(uint64_t serial, int64_t result);

  EventLoop& loop_;
  aio_context_t context_ = 0;
  Fd finished_;
  Watch watch_;
  Timer submit_;
  std::unordered_map<uint64_t, Read> reads_;
  uint64_t last_serial_ = 0;
  std::vector<iocb*> fresh_;
  Lifetime lifetime_;
  Workers submitters_;
};

}  // namespace pagelend
