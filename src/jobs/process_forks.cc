#include "jobs/process_forks.h"

#include <fcntl.h>

namespace pagelend::pager {

ProcessForks::ProcessForks(EventLoop& loop, BlockingCalls blocking, Quota& quota,
                           FixedPages& fork_pages, JobStatus& status, InheritedLatches& inherited,
                           AddressSpace& space, Userfault& userfault, ProcessMemory& memory,
                           Paging& paging, kept::Process& record)
    : loop_(loop),
      blocking_(blocking),
      status_(status),
      inherited_(inherited),
      space_(space),
      userfault_(userfault),
      memory_(memory),
      paging_(paging),
      record_(record),
      advice_(space, memory, paging),
      flush_(loop.timers(), quota, space.residency(), paging.evictor()),
      room_(loop.timers(), quota, fork_pages, space) {}

ForkLatch& ProcessForks::add_latch(const ProcessHandle& process, Userfault latch) {
  if (latch_) return *latch_;
  return latch_.emplace(loop_, blocking_, status_, process, std::move(latch), userfault_,
                        inherited_);
}

void ProcessForks::pass_latch_on() {
  if (latch_) inherited_.add(Fd(fcntl(latch_->fd(), F_DUPFD_CLOEXEC, 0)));
}

void ProcessForks::admit_event(const KernelMessage& event) {
  if (!latch_) return;
  event.kind == KernelMessage::Kind::fork ? latch_->hold() : latch_->order().changed(event);
}

void ProcessForks::events_read() {
  if (latch_) latch_->settle();
  mid_fork_ = memory_.is_mid_fork() ? pause() : nullptr;
}

void ProcessForks::admit_call() {
  if (latch_) latch_->order().calm();
}

void ProcessForks::prepare() {
  flush_.run([this] { room_.make([this] { paging_.answer(0); }); });
}

void ProcessForks::announce(Range range) {
  if (latch_) latch_->order().announce(range);
  record_.announced = {range.start, range.end};
  paging_.answer(0);
}

void ProcessForks::answer_between_forks(int64_t result) {
  latch_ ? latch_->when_open([this] { paging_.answer(0); }) : paging_.answer(result);
}

void ProcessForks::inspect(ProcessForks* parent, bool is_paged) {
  advice_.await();
  if (parent == nullptr || !parent->latch_) return follow({}, {}, {});
  parent->latch_->inspect(
      is_paged, lifetime_.guard(std::bind_front(&ProcessForks::follow, this, parent->pause())));
}

void ProcessForks::resume(ProcessForks* parent, bool is_paged) {
  if (parent != nullptr && parent->latch_) parent->latch_->hold();
  inspect(parent, is_paged);
}

// Without the parent's mappings, all that is safe is to leave what the child has with the kernel.
void ProcessForks::follow(const std::shared_ptr<void>& pause,
                          const std::vector<KernelMapping>& parents, const ForkDoubts& doubts) {
  doubts.settle(paging_, space_.areas());
  if (parents.empty()) {
    if (userfault_.is_dead()) return;
    // The parent has mostly been killed inside the fork, and then the child never runs.
    if (space_.has_scratch_pages()) return advice_.give_up();
    paging_.changes().add(Changes::Discarded{job::kEverywhere});
  }
  advice_.follow(parents, doubts.replaced, [this, pause] {
    record_.forking_parent = 0;
    paging_.changes().apply();
  });
}

bool ProcessForks::require_known_pages() {
  if (!advice_.is_unknown()) return true;
  status_.fail("it forked with pages evicted, and the node could not see the parent's mappings");
  return false;
}

}  // namespace pagelend::pager
