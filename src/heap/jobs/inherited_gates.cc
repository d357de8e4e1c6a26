#include "heap/jobs/inherited_gates.h"

namespace pagelend::pager {
namespace {

/// Nothing tells of the exit of a process that has no agent.
constexpr Duration kLookInterval = 500ms;

}  // namespace

InheritedGates::InheritedGates(EventLoop& loop, Timers& timers, HeldUserfaults& held_userfaults,
                               kept::Id job)
    : loop_(loop),
      held_userfaults_(held_userfaults),
      job_(job),
      remove_dead_(timers, [this] { remove_dead(); }) {}

void InheritedGates::add(Fd gate) {
  if (!gate) return;
  const int fd = gate.get();
  const auto on_ready = [this, fd](uint32_t /*events*/) { serve(fd); };
  // Once it is parked it stays open, and a fork waits for whoever reads it.
  kept::Record<kept::InheritedGate> record(job_, {{fd}});
  gates_.emplace(fd,
                 Gate{held_userfaults_.hold(std::move(gate)),
                      std::make_unique<Watch>(loop_, fd, EPOLLIN, on_ready), std::move(record)});
  if (!remove_dead_.running()) remove_dead_.start_in(kLookInterval);
}  // NOLINT(*NewDeleteLeaks): the analyzer loses track of a pointer in an aggregate.

void InheritedGates::serve(int gate) {
  uffd_msg message{};
  if (gates_.at(gate).userfault.read({&message, 1}).empty()) return;
  if (message.event == UFFD_EVENT_FORK) add(Fd(static_cast<int>(message.arg.fork.ufd)));
  if (message.event == UFFD_EVENT_UNMAP) remove(gate);
}

void InheritedGates::remove(int gate) {
  held_userfaults_.let_go(gate);
  gates_.erase(gate);
}

void InheritedGates::remove_dead() {
  for (auto next = gates_.begin(); next != gates_.end();) {
    const auto& [fd, gate] = *next++;
    if (gate.userfault.is_dead()) remove(fd);
  }
  if (!gates_.empty()) remove_dead_.start_in(kLookInterval);
}

}  // namespace pagelend::pager
