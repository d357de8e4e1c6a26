#pragma once

#include "pager/job_context.h"
#include "pager/proc_maps.h"

namespace pagelend::pager {

/// Holds a process inside fork until its mappings have been read. No event reports MADV_WIPEONFORK
/// or MADV_DONTFORK, and either side of a fork may change them as soon as it runs.
///
/// A fork waits for each of the process's userfaultfds in turn, in the order of their addresses.
/// The gate is a second one, on a page above the doorbell, whose event is left unread meanwhile.
class ForkGate {
 public:
  /// Throws std::system_error if `userfault` is not new, or the page cannot be watched.
  ForkGate(JobContext& job, pid_t pid, Fd userfault, uintptr_t page);

  int fd() const { return userfault_.fd(); }

  /// Call it as soon as the process's first userfaultfd has told of a fork.
  void hold() { ++held_; }
  /// Calls `done` later, with no mappings if /proc has none to show, and then ends one `hold`.
  void inspect(std::function<void(const std::vector<KernelMapping>&)> done);

 private:
  void let_pass();

  JobContext& job_;
  pid_t pid_;
  Userfault userfault_;
  Range page_;
  size_t held_ = 0;
  Watch watch_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
