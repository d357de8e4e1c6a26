#pragma once

#include "core/base/types.h"

namespace pagelend {

/// Tells one thread whether other work wants its core. Being preempted shows it, whatever the
/// machine, the cpuset and the other work are.
class Crowding {
 public:
  /// Cheap enough for every turn of a loop. Once true, it stays so for some 30 ms.
  bool crowded(Time now);

 private:
  Time next_look_{};
  long preemptions_ = 0;
  bool crowded_ = false;
};

}  // namespace pagelend
