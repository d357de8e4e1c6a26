#include "jobs/inherited_latches.h"

namespace pagelend::pager {
namespace {

/// Nothing tells of the exit of a process that has no agent.
constexpr Duration kLookInterval = 500ms;

}  // namespace

InheritedLatches::InheritedLatches(EventLoop& loop, Timers& timers, HeldUserfaults& held_userfaults,
                                   kept::Id job)
    : loop_(loop),
      held_userfaults_(held_userfaults),
      job_(job),
      remove_dead_(timers, [this] { remove_dead(); }) {}

void InheritedLatches::add(Fd latch) {
  if (!latch) return;
  // Once it is parked it stays open, and a fork waits for whoever reads it.
  Record record(job_, {{latch.get()}});
  watch(held_userfaults_.hold(std::move(latch)), std::move(record));
}

// That daemon may have died before it had parked one. They go in together, since the socket takes
// few messages, and none can leave it during a take-over.
void InheritedLatches::inherit(const kept::Estate::Node& job) {
  std::vector<int> all;
  for (const auto& found : job.all<kept::InheritedLatch>()) {
    const Userfault latch = held_userfaults_.inherit(job, found->descriptors[0]);
    all.push_back(latch.fd());
    watch(latch, Record(job_, {{latch.fd()}}));
  }
  held_userfaults_.park(all);
}

void InheritedLatches::watch(const Userfault& latch, Record record) {
  const int fd = latch.fd();
  const auto on_ready = [this, fd](uint32_t /*events*/) { serve(fd); };
  latches_.emplace(
      fd, Latch{latch, std::make_unique<Watch>(loop_, fd, EPOLLIN, on_ready), std::move(record)});
  if (!remove_dead_.running()) remove_dead_.start_in(kLookInterval);
}  // NOLINT(*NewDeleteLeaks): the analyzer loses track of a pointer in an aggregate.

void InheritedLatches::serve(int latch) {
  uffd_msg message{};
  if (latches_.at(latch).userfault.read({&message, 1}).empty()) return;
  if (message.event == UFFD_EVENT_FORK) add(Fd(static_cast<int>(message.arg.fork.ufd)));
  if (message.event == UFFD_EVENT_UNMAP) remove(latch);
}

void InheritedLatches::remove(int latch) {
  held_userfaults_.let_go(latch);
  latches_.erase(latch);
}

void InheritedLatches::remove_dead() {
  for (auto next = latches_.begin(); next != latches_.end();) {
    const auto& [fd, latch] = *next++;
    if (latch.userfault.is_dead()) remove(fd);
  }
  if (!latches_.empty()) remove_dead_.start_in(kLookInterval);
}

}  // namespace pagelend::pager
