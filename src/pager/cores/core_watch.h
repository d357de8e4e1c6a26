#pragma once

#include "os/process_handle.h"
#include "pager/jobs/control_memory.h"
#include "pager/linux/blocking_calls.h"
#include "pager/paging/loader.h"

namespace pagelend::pager {

/// Learns whether a process has dumped core, and where. Nothing tells when a dump begins, and /proc
/// shows nothing afterwards, so it keeps what it has last seen.
class CoreWatch {
 public:
  struct Seen {
    /// Its `ulimit -c`. One that has died while no daemon was there may have had any.
    uint64_t limit = UINT64_MAX;
    /// Its working folder. It is empty if no file will come that the job's user may complete.
    std::optional<std::string> folder;
    /// No page has been installed as writable since the dump began.
    bool has_all_copies = false;
  };

  CoreWatch(Timers& timers, BlockingCalls blocking, Loader& loader)
      : timers_(timers), blocking_(blocking), loader_(loader) {}

  /// For a forked child.
  void inherit(const CoreWatch& parent);
  /// Call it often, for as long as the arguments last.
  void look(const ProcessHandle& process, ControlMemory& control, bool is_dumping);

  const Seen& seen() const { return seen_; }
  bool expects_file() const { return seen_.limit != 0 && seen_.folder != ""; }
  /// It holds only once the process has died.
  bool has_dumped(const ControlMemory& control) const {
    return seen_.limit != 0 && (was_seen_dumping_ || control.is_canary_touched());
  }

 private:
  Timers& timers_;
  BlockingCalls blocking_;
  Loader& loader_;
  Seen seen_;
  bool was_seen_dumping_ = false;
  bool is_looking_ = false;
  Time next_look_{};
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
