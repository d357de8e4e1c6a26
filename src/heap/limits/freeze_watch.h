#pragma once

#include "heap/linux/blocking_calls.h"
#include "heap/paging/faults.h"
#include "os/process_handle.h"
#include "store/file_disk.h"

namespace pagelend::pager {

/// A freeze of the store's file system waits for the writes that have begun, and holds up all later
/// ones. So a thread that faults inside such a write must not wait for memory, which only the
/// node's own writes would free. This finds those threads while the store takes no writes.
class FreezeWatch {
 public:
  FreezeWatch(Timers& timers, BlockingCalls blocking, const FileDisk& disk, Faults& faults,
              ProcessHandle process);
  FreezeWatch(const FreezeWatch&) = delete;
  FreezeWatch& operator=(const FreezeWatch&) = delete;
  ~FreezeWatch();

 private:
  void look();
  void follow(std::vector<pid_t> writers);

  BlockingCalls blocking_;
  const FileDisk& disk_;
  Faults& faults_;
  ProcessHandle process_;
  bool is_asking_ = false;
  Timer look_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
