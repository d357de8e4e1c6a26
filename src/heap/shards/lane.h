#pragma once

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// One userfaultfd of a process, and the stripes that it watches, as a shard sees them. One thread
/// at a time uses it, also after its process has gone, and the loop's destroys it. A call may wait
/// for the process's mapping lock, which holds up no other process. None throws.
class Lane {
 public:
  enum class Found : uint8_t {
    faults,  ///< Perhaps none.
    busy,    ///< Another thread's call is under way. Try again in some microseconds.
    /// It is not lent, or the loop has just been told to take it back, for an event or for the
    /// agent. Leave it alone until it has been lent again.
    event,
  };
  struct Read {
    Found found = Found::faults;
    std::span<Fault> faults;
  };

  virtual ~Lane() = default;

  /// Fills the start of `room` with waiting faults, and does not wait for any. Those that come with
  /// an event are left to the loop.
  virtual Read read(std::span<Fault> room) = 0;
  /// Fills what is missing of a range in this lane, and wakes nobody. It is `busy` while an event
  /// is unread, and unless the lane is lent.
  virtual ProcessMemory::Filled install(Range range, Bytes bytes, bool is_writable) = 0;
  /// The same for pages that an image has, which it maps write-protected.
  virtual ProcessMemory::Filled map_image(Range range) = 0;
  /// Wakes the threads that wait in the range, in one call.
  virtual void wake(Range range) = 0;
  /// It is readable when `read` has something. It is negative in a fake.
  virtual int fd() const = 0;
};

}  // namespace pagelend::pager
