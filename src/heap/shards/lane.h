#pragma once

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// One userfaultfd, and the stripes of a process's addresses that it watches. Only its shard calls
/// it, or the loop while that rests, so reads and installs are in program order. A call may wait
/// for the process's mapping lock, which holds up no other process. None throws.
class Lane {
 public:
  virtual ~Lane() = default;

  /// Fills the start of `room` with waiting messages, and gives that part. It does not wait for
  /// any. An event is the last of its read, and nothing may be installed until it has been applied.
  virtual std::span<KernelMessage> read(std::span<KernelMessage> room) = 0;
  /// Fills what is missing of the range, and wakes nobody. It is `busy` while an event is unread.
  virtual ProcessMemory::Filled install(Range range, Bytes bytes, bool is_writable) = 0;
  /// Wakes the threads that wait in the range, in one call.
  virtual void wake(Range range) = 0;
};

}  // namespace pagelend::pager
