#pragma once

#include <map>

#include "core/base/timers.h"
#include "core/lender/hosted_pages.h"

namespace pagelend {

/// Gives all hosted pages of a set one age, in slices so that fetches never wait for it.
class Redating {
 public:
  Redating(Timers& timers, HostedPages& pages)
      : timers_(timers), pages_(pages), timer_(timers, [this] { redate_some(); }) {}

  /// Replaces what is still to do for that set.
  void start(const SetId& set, Age age);

 private:
  struct Task {
    Age age = 0;
    uint32_t next_run = 0;
  };

  void redate_some();

  Timers& timers_;
  HostedPages& pages_;
  std::map<SetId, Task> tasks_;
  Timer timer_;
};

}  // namespace pagelend
