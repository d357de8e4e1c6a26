#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "agent/control.h"

namespace pagelend::pager {

/// The node's side of job::Gate. It stays closed if the daemon dies, until the next one opens it.
class HookGate {
 public:
  explicit HookGate(job::Gate& gate) : gate_(gate) {}
  HookGate(const HookGate&) = delete;
  HookGate& operator=(const HookGate&) = delete;
  ~HookGate() { open(); }

  /// Whether this daemon has closed it.
  bool is_closed() const { return is_closed_; }
  bool has_hook_inside() const { return gate_.changes != 0; }

  void close() {
    is_closed_ = true;
    gate_.is_closed = 1;
  }
  void open() {
    is_closed_ = false;
    gate_.is_closed = 0;
    syscall(SYS_futex, &gate_.is_closed, FUTEX_WAKE, INT_MAX);
  }

 private:
  job::Gate& gate_;
  bool is_closed_ = false;
};

}  // namespace pagelend::pager
