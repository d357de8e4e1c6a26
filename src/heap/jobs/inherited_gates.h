#pragma once

#include "heap/jobs/held_userfaults.h"

namespace pagelend::pager {

/// Serves the fork gates of processes that have no agent. Reading a fork's event is what gives the
/// daemon the child's userfaultfd, so only the gate's later event can keep the child from running
/// until HeldUserfaults has that safe. A child's agent ends its inherited gate by replacing the
/// page.
class InheritedGates {
 public:
  InheritedGates(EventLoop& loop, Timers& timers, HeldUserfaults& held_userfaults,
                 kept::Id job = kept::kNobody);

  void add(Fd gate);

 private:
  struct Gate {
    Userfault userfault;
    std::unique_ptr<Watch> watch;
    kept::Record<kept::InheritedGate> record;
  };

  void serve(int gate);
  void remove(int gate);
  void remove_dead();

  EventLoop& loop_;
  HeldUserfaults& held_userfaults_;
  kept::Id job_;
  /// By descriptor.
  std::map<int, Gate> gates_;
  Timer remove_dead_;
};

}  // namespace pagelend::pager
