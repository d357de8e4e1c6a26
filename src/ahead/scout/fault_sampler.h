#pragma once

#include <linux/perf_event.h>
#include <sys/types.h>

#include <optional>

#include "ahead/scout/job_memory.h"
#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// Has the kernel note a thread's registers at each page fault that it takes in user mode. The
/// thread is never stopped or signalled, and may be under a debugger.
class FaultSampler {
 public:
  /// Throws if the kernel refuses.
  FaultSampler(pid_t thread, const JobMemory& job);
  FaultSampler(const FaultSampler&) = delete;
  FaultSampler& operator=(const FaultSampler&) = delete;
  ~FaultSampler();

  struct Fault {
    uint64_t address;
    Registers registers;
  };

  /// The thread's latest fault outside a system call, if it has had one.
  std::optional<Fault> latest() const;

 private:
  Fd event_;
  perf_event_mmap_page* ring_;
  uint64_t thread_pointer_;
};

}  // namespace pagelend::ahead
