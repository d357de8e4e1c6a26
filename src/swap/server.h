#pragma once

#include <filesystem>

#include "heap/paging/counters.h"
#include "os/fd.h"
#include "store/disk.h"

namespace pagelend::swap {

/// What the node says of itself when swap is turned on.
struct NodeFacts {
  uint64_t memory_bytes = 0;
  std::filesystem::path run_dir;
  std::filesystem::path store_dir;
  DiskModel disk;
};

/// The server writes these, in memory that it shares with the process that started it.
struct ServerCounters {
  /// Blocks that were read, by where they came from.
  uint64_t local = 0;
  uint64_t remote = 0;
  uint64_t disk = 0;
  uint64_t written = 0;
  /// Blocks that had been written, and could not be read.
  uint64_t lost = 0;
  /// The service's answer: no job is left that could see so many of those reads fail.
  uint64_t lost_and_settled = 0;
  /// Of reads that waited for a lender or the disk.
  WaitHistogram waits;
  /// Why no more can be written, or empty.
  std::array<char, 512> failure{};
};

/// Makes this process the swap server, which alone holds what the kernel has swapped out. It never
/// waits for the daemon, a job, a file system or swap. It ignores signals, and exits when the
/// kernel has closed the file of `fuse_connection`.
[[noreturn]] void serve(Fd fuse_connection, uint64_t device_bytes, const NodeFacts& node,
                        ServerCounters& counters);

}  // namespace pagelend::swap
