#pragma once

#include "agent/control.h"
#include "pager/linux/proc_maps.h"
#include "pager/linux/thread_hold.h"

namespace pagelend::pager {

/// Keeps a process's mappings as they are, for all but the agent's thread. If its code can change
/// them only through the agent's hooks, those wait at their gate, and no thread notices anything.
/// Otherwise the threads are stopped by ptrace, which can disturb their system calls.
class MappingHold {
 public:
  /// The process must outlive it, as must the Control block.
  MappingHold(EventLoop& loop, BlockingCalls blocking, const ProcessHandle& process,
              job::Control& control);
  MappingHold(const MappingHold&) = delete;
  MappingHold& operator=(const MappingHold&) = delete;
  ~MappingHold() { set_gate(false); }

  /// As those of ThreadHold.
  void hold(std::function<void(Grip)> done);
  void release();
  /// Opens a gate that an earlier daemon has left closed.
  void forget_earlier();
  /// The code that the search has made resident, for which the job must not be charged.
  size_t searched_bytes() const;
  /// Whether the search has seen all the code among these, and found no raw memory call. It sees
  /// none that the program generates.
  bool lacks_raw_calls(const std::vector<KernelMapping>& mappings) const;

 private:
  void search_code();
  void go_on();
  void await_hooks();
  void set_gate(bool is_closed);

  Timers& timers_;
  BlockingCalls blocking_;
  const ProcessHandle& process_;
  job::Control& control_;
  ThreadHold threads_;
  /// It is set while a hold waits for the search, or for hooks.
  std::function<void(Grip)> done_;
  Time since_;
  /// How long holds have waited in vain, since the last that succeeded.
  Duration in_vain_{};
  /// The code of the last search.
  std::vector<job::Range> searched_;
  /// Control::loads_of_code as that began. Other code may since have come to the same addresses.
  uint32_t searched_loads_ = 0;
  bool is_searching_ = false;
  bool has_raw_calls_ = false;
  bool has_closed_gate_ = false;
  Timer await_hooks_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
