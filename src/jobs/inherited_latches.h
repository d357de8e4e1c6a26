#pragma once

#include "jobs/held_userfaults.h"

namespace pagelend::pager {

/// Serves the fork latchs of processes that have no agent. Reading a fork's event is what gives the
/// daemon the child's userfaultfd, so only the latch's later event can keep the child from running
/// until HeldUserfaults has that safe. A child's agent ends its inherited latch by replacing the
/// page.
class InheritedLatches {
 public:
  InheritedLatches(EventLoop& loop, Timers& timers, HeldUserfaults& held_userfaults,
                   kept::Id job = kept::kNobody);

  void add(Fd latch);
  /// Takes the earlier daemon's. Throws std::runtime_error.
  void inherit(const kept::Estate::Node& job);

 private:
  using Record = kept::Record<kept::InheritedLatch>;
  struct Latch {
    Userfault userfault;
    std::unique_ptr<Watch> watch;
    Record record;
  };

  void watch(const Userfault& latch, Record record);
  void serve(int latch);
  void remove(int latch);
  void remove_dead();

  EventLoop& loop_;
  HeldUserfaults& held_userfaults_;
  kept::Id job_;
  /// By descriptor.
  std::map<int, Latch> latches_;
  Timer remove_dead_;
};

}  // namespace pagelend::pager
