#pragma once

#include <optional>

#include "heap/linux/blocking_calls.h"
#include "heap/paging/paging.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// A daemon may die after the kernel has installed a page and before its tables say so. The job may
/// then have written a page that the tables call absent or clean. So before a process that has been
/// taken over is served, the kernel is asked which of its pages are present, and which writable.
class PageCheck {
 public:
  PageCheck(Timers& timers, BlockingCalls blocking, JobStatus& status, AddressSpace& space,
            ProcessMemory& memory, Paging& paging);

  /// The process, or one that it was forked from, has been taken over and not checked since. That
  /// is harmless as long as it has no agent, since nothing is then evicted or read by lines.
  bool is_due() const { return is_due_; }
  void set_due(bool is_due) { is_due_ = is_due; }
  /// Call it when the process has got an agent. Its faults wait until the check is over.
  void start(const ProcessHandle& process);

 private:
  /// For each of the kernel's pages in the ranges, in their order.
  struct Seen {
    std::vector<Range> ranges;
    std::vector<bool> present;
    std::vector<bool> writable;
    bool is_whole = true;
  };

  static Seen look(const ProcessHandle& process, std::vector<Range> ranges);
  std::vector<Range> chunks_in(Range range) const;
  void queue_step();
  bool advance();
  void ask_kernel();
  void assume_worst_of_moved(Seen& seen) const;
  void correct(const Seen& seen);
  /// `page` is the chunk's first, and `half` its place in `seen`.
  void correct_chunk(PageRef page, const Seen& seen, size_t half);

  BlockingCalls blocking_;
  JobStatus& status_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Paging& paging_;
  bool is_due_ = false;
  ProcessHandle process_;
  size_t attempts_ = 0;
  bool has_asked_ = false;
  std::optional<Seen> seen_;
  Timer await_calm_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
