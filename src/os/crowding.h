#pragma once

#include "core/base/types.h"

namespace pagelend {

/// Tells one thread whether other work wants its core. Waiting for a core shows it, whatever the
/// machine, the cpuset and the other work are. Being preempted does not: the scheduler often runs a
/// woken thread on its waker's core, for some microseconds, although others are idle.
class Crowding {
 public:
  /// Cheap enough for every turn of a loop. Once true, it stays so for some 30 ms.
  bool crowded(Time now);

 private:
  Time last_look_{};
  Duration waited_{};
  bool crowded_ = false;
};

}  // namespace pagelend
