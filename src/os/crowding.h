#pragma once

#include "core/base/types.h"
#include "os/cores.h"

namespace pagelend {

/// Tells one thread whether other work wants the machine's cores, or its own. Being preempted does
/// not show that: the scheduler often runs a woken thread on its waker's core, for some
/// microseconds, although others are idle.
class Crowding {
 public:
  /// The cores that have lately had nothing to run. It is negative on a machine that is full.
  /// Cheap enough for every turn of a loop.
  double spare_cores(Time now);
  /// Whether the thread has lately spent much of its time waiting for a core.
  bool is_crowded(Time now);
  /// Whether the machine has much to spare, and the thread has hardly had to wait for its own core.
  bool is_quiet(Time now);

 private:
  void look(Time now);

  size_t online_cores_ = online_cores();
  size_t usable_cores_ = usable_cores();
  double idle_cores_ = 0;
  Duration idle_time_ = idle_time_of_machine();
  Time last_look_ = std::chrono::steady_clock::now();
  Duration waited_ = time_waited_for_core();
  Time disturbed_until_{};
  Time crowded_until_{};
};

}  // namespace pagelend
