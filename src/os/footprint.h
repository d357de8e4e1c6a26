#pragma once

#include "core/base/timers.h"

namespace pagelend {

/// Keeps what the process has resident beside its pages small. Every so often it gives back free
/// heap, and all read-only pages of the program and its libraries. Those that are in use return
/// from the kernel's cache; most are needed only at start-up or by a rare request.
class Footprint {
 public:
  explicit Footprint(Timers& timers);

 private:
  Timer trim_;
};

}  // namespace pagelend
