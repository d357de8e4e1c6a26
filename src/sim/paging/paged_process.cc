#include "sim/paging/paged_process.h"

#include <fmt/format.h>

namespace pagelend::sim {

using pager::Changes;
using pager::KernelMessage;
using CallKind = job::Call::Kind;

PagedProcess::PagedProcess(Host& host, Slicer& slicer, Pace pace, Job job,
                           pager::SpaceReaper::Space space, FakeProcess& process, FakeAgent& agent,
                           FakeMemory& memory)
    : host_(host),
      pace_(pace),
      job_(std::move(job)),
      space_(std::move(space)),
      process_(process),
      agent_(agent),
      memory_(memory),
      paging_(slicer, job_.quota, job_.status, *space_, memory, {FakeProcess::kDoorbell.start, 1},
              *this),
      advice_(slicer, job_.quota, *space_, paging_.loader(), paging_.evictor()),
      foresight_(slicer.timers(), job_.quota, *space_, memory, paging_.loader(),
                 [](uint64_t /*hint*/, bool /*is_present*/) {}),
      fork_room_(slicer.timers(), job_.quota, job_.fork_pages, *space_) {
  process_.readable = lifetime_.guard([this] { poll(); });
  paging_.shards().use(job_.shards);
}

PagedProcess::~PagedProcess() {
  paging_.loader().pause();
  if (paging_.agent() != nullptr) paging_.detach();
  memory_.take_lanes_back();
}

void PagedProcess::start() {
  is_started_ = true;
  poll();
}

bool PagedProcess::is_current() {
  return !process_.is_changing() && !memory_.hides_event() && paging_.changes().empty() &&
         !memory_.is_stalled() && !paging_.loader().paused() && !paging_.evictor().is_busy();
}

pager::Page PagedProcess::entry_at(uintptr_t address, pager::PageRef& near) {
  if (!near || !near.chunk->range.contains(address)) near = space_->table().find(address);
  if (!near) return pager::Page{};
  near.index = (address - near.chunk->origin) / kPageBytes;
  pager::Page entry = *near;
  if (entry.state == pager::Page::State::absent && space_->offers != nullptr &&
      space_->offers->find(address).get().state == pager::Offers::State::committed)
    entry.state = pager::Page::State::loading;
  return entry;
}

void PagedProcess::later(std::function<void()> action) {
  World& world = host_.world();
  world.scheduler.in(pace_.draw(world.random), lifetime_.guard([this, action = std::move(action)] {
    host_.turn(std::cref(action));
  }));
}

void PagedProcess::poll() {
  if (!is_started_ || !is_reading_ || !memory_.is_readable() || std::exchange(is_polling_, true))
    return;
  later([this] {
    is_polling_ = false;
    if (is_reading_) paging_.read_messages();
    poll();
  });
}

void PagedProcess::set_reading(bool wanted) {
  is_reading_ = wanted;
  poll();
}

void PagedProcess::hear(FakeAgent::Says message) {
  using Says = FakeAgent::Says;
  if (message == Says::read_events) return paging_.changes().apply();
  if (message == Says::done) return paging_.agent()->batch_done();
  memory_.control = agent_.control();
  paging_.attach(*agent_.control(), *this);
  paging_.agent()->wake();
  residency().charge_inherited(
      0, {nullptr, lifetime_.guard([this](void* /*none*/) { agent_.accepted(); })});
}

void PagedProcess::start_batch(job::Kind /*kind*/, size_t first, size_t orders, int /*file*/) {
  agent_.evict(first, orders);
}

bool PagedProcess::admit_event(const KernelMessage& event) {
  if (event.kind != KernelMessage::Kind::fork) {
    fork_order_.changed(event);
    return true;
  }
  if (has_one_thread()) fork_order_.no_fork_is_late();
  fork_order_.forked();
  process_.hold_latch();
  return true;
}

void PagedProcess::events_read() {
  mid_fork_ = memory_.is_mid_fork() ? keep_latch_closed() : nullptr;
  if (!memory_.has_event()) return fork_order_.calm();
  if (!process_.latch_has_event() || has_one_thread()) fork_order_.no_fork_is_late();
}

bool PagedProcess::admit_call(const pager::Call& /*call*/) {
  fork_order_.calm();
  return true;
}

void PagedProcess::carry_out(const pager::Call& call) {
  if (call.kind == CallKind::fork) return fork_room_.make([this] { paging_.answer(0); });
  if (call.kind == CallKind::announce) fork_order_.announce(call.range);
  if ((call.kind == CallKind::map && !paging_.map({.range = call.range})) ||
      (call.kind == CallKind::grow && call.has_valid_range() && !paging_.grow(call.range))) {
    return paging_.answer(std::nullopt);
  }
  if (call.kind == CallKind::page_out) advice_.page_out(call.range);
  if (call.kind == CallKind::will_need) advice_.will_need(call.range);
  paging_.answer(0);
}

// The daemon would adopt such memory by way of /proc. Here it stays with the kernel.
void PagedProcess::unknown_memory(uintptr_t /*address*/) {}

// A process's userfaultfds have numbers in a row.
Changes::MakeChild PagedProcess::forked(int userfaultfd) {
  for (int expected = userfaultfd; const Fd& lane : memory_.inboxes().child_lanes()) {
    if (lane.get() != ++expected) job_.status.fail("a child has got another's lane");
  }
  return [this, userfaultfd]() -> std::optional<Changes::Child> {
    fork_room_.give_way_to_tables();
    PagedProcess* child = job_.add_child(userfaultfd);
    if (child == nullptr) return std::nullopt;
    return Changes::Child{child->space_.get(), [this, child] { child->inherit(*this); }};
  };
}

void PagedProcess::inherit(PagedProcess& parent) {
  start();
  paging_.faults().inherit(parent.paging_.faults());
  parent.fork_room_.pass_to(residency(), parent.keep_latch_closed());
  parent.finish_fork(*this, parent.fork_order_.take_doubts());
}

std::shared_ptr<void> PagedProcess::keep_latch_closed() {
  process_.hold_latch();
  return {&process_, lifetime_.guard([](FakeProcess* process) { process->release_latch(); })};
}

// The child does not run before this, so it is still there.
void PagedProcess::finish_fork(PagedProcess& child,
                               const std::shared_ptr<pager::ForkDoubts>& doubts) {
  later([this, &child, doubts] {
    if (memory_.has_event()) return finish_fork(child, doubts);
    fork_order_.calm();
    if (doubts->is_undecided()) return finish_fork(child, doubts);
    doubts->settle(child.paging_, child.space_->areas());
    for (const auto& ranges : {doubts->unknown, doubts->perhaps_unmapped}) {
      for (const pager::DoubtedRange& doubt : ranges) {
        if (doubt.is(pager::UnmapOutcome::failed)) continue;
        for (OsPage& page : child.process_.pages(doubt.range)) page.is_unpaged = true;
      }
    }
    child.paging_.changes().apply();
    process_.release_latch();
  });
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the scheduler owns the action.

}  // namespace pagelend::sim
