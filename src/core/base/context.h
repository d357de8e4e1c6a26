#pragma once

#include "core/base/router.h"
#include "core/base/timers.h"
#include "core/base/types.h"

namespace pagelend {

/// All that the core knows of the world. The daemon and the simulator each supply one a node.
struct Context {
  Peer self;
  Timers& timers;
  Random& random;
  Router& router;

  Time now() const { return timers.now(); }
};

}  // namespace pagelend
