#pragma once

#include "core/base/types.h"
#include "os/cores.h"

namespace pagelend {

/// Tells one thread whether other work wants the machine's cores, or its own. Being preempted does
/// not show that: the scheduler often runs a woken thread on its waker's core, for some
/// microseconds, although others are idle. It is cheap enough for every turn of a loop.
class Crowding {
 public:
  /// Whether its cores have much to spare, and the thread has hardly had to wait for its own core.
  bool is_quiet(Time now);

 private:
  void look(Time now);
  Duration idle_time() const;

  size_t cores_ = usable_cores();
  bool is_in_cpuset_ = cores_ < online_cores();
  double idle_cores_ = 0;
  Duration idle_time_ = idle_time();
  Time last_look_ = std::chrono::steady_clock::now();
  Duration waited_ = time_waited_for_core();
  double waiting_ = 0;
};

}  // namespace pagelend
