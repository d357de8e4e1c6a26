#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "abi/control.h"

namespace pagelend::pager {

/// The node's side of job::Barrier. It stays closed if the daemon dies, until the next one opens
/// it.
class HookBarrier {
 public:
  explicit HookBarrier(job::Barrier& barrier) : barrier_(barrier) {}
  HookBarrier(const HookBarrier&) = delete;
  HookBarrier& operator=(const HookBarrier&) = delete;
  ~HookBarrier() { open(); }

  /// Whether this daemon has closed it.
  bool is_closed() const { return is_closed_; }
  bool has_hook_inside() const { return barrier_.changes != 0; }

  void close() {
    is_closed_ = true;
    barrier_.is_closed = 1;
  }
  void open() {
    is_closed_ = false;
    barrier_.is_closed = 0;
    syscall(SYS_futex, &barrier_.is_closed, FUTEX_WAKE, INT_MAX);
  }

 private:
  job::Barrier& barrier_;
  bool is_closed_ = false;
};

}  // namespace pagelend::pager
