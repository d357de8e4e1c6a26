#pragma once

#include "heap/linux/blocking_calls.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// The kernel installs no page from the start of an unmap, move or discard until its thread has
/// woken from the event, and raw calls in tight loops leave no moment between. But each needs the
/// process's mapping lock before it starts. So this keeps that lock busy: threads whose events
/// have been read wait for it as they would beside a fork, and no signal or stop cuts a call short.
class LockJam {
 public:
  LockJam(BlockingCalls blocking, const ProcessHandle& process)
      : blocking_(blocking), process_(process) {}

  /// It ends by itself after a twentieth of a second.
  void apply();
  bool is_applied() const { return is_applied_; }

 private:
  BlockingCalls blocking_;
  const ProcessHandle& process_;
  bool is_applied_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
