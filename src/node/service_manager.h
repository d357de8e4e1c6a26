#pragma once

#include "core/base/timers.h"
#include "os/fd.h"

namespace pagelend {

/// Tells systemd that the node is ready, and feeds its watchdog from the serving loop. Does nothing
/// in a process that systemd did not start.
class ServiceManager {
 public:
  explicit ServiceManager(Timers& timers);

  /// For work that keeps the loop from running. Any thread may call it.
  void feed() const;

 private:
  Fd socket_;
  Duration feed_interval_{};
  Timer feed_;
};

}  // namespace pagelend
