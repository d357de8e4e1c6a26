#include "heap/paging/paging.h"

namespace pagelend::pager {
namespace {

using Kind = KernelMessage::Kind;

// The kernel does not report all that it unmaps, shmat's SHM_REMAP for one. A page that has lost
// one half that way could never be filled, and a thread would fault on the other for ever.
void unmap_lost_halves(Range page, ProcessMemory& memory, Changes& changes) {
  for (uintptr_t start = page.start; start < page.end; start += kOsPageBytes) {
    const Range half{start, start + kOsPageBytes};
    if (memory.status_at(half) == ProcessMemory::Status::unmapped)
      changes.add(Changes::Unmapped{half, true});
  }
  if (!changes.empty()) changes.apply();
}

}  // namespace

Paging::Paging(Slicer& slicer, Quota& quota, JobStatus& status, AddressSpace& space,
               ProcessMemory& memory, Doorbell doorbell, Listener& listener)
    : timers_(slicer.timers()),
      quota_(quota),
      status_(status),
      space_(space),
      memory_(memory),
      doorbell_(doorbell),
      listener_(listener),
      loader_(timers_, quota, status, space, memory),
      evictor_(quota, status, space, [this] { agent_ ? agent_->wake() : void(); }),
      faults_(timers_, quota, status, space, memory, loader_, evictor_, doorbell.staging(),
              listener),
      changes_(slicer, status, space, memory, loader_, evictor_, *this),
      shards_(timers_, quota, space, memory, loader_, *this),
      hear_call_(timers_,
                 [this] {
                   on_doorbell();
                   changes_.apply();
                 }),
      ring_back_(timers_, [this] { ring_back(); }) {
  faults_.needs_cut = [this](uintptr_t address) { changes_.cut_later(address); };
  loader_.on_stall = [this] {
    if (agent_) agent_->hold(true);
    changes_.apply_later();
  };
}

void Paging::attach(job::Control& control, AgentDriver::Thread& thread) {
  agent_.emplace(timers_, quota_, status_, space_.residency(), evictor_, changes_, control, thread);
}

void Paging::detach() {
  agent_->orders().finish();
  agent_.reset();
}

void Paging::queue_step(std::function<bool()> advance) {
  changes_.add(Changes::Step{std::move(advance)});
  loader_.pause();
  agent_->hold(true);
  changes_.apply_later();
}

// The kernel hands out faults before events, but a thread that caused an event has moved on by now.
void Paging::read_messages() {
  if (loader_.is_stalled() || (agent_ && !agent_->orders().begin_reading()))
    return listener_.set_reading(false);
  listener_.set_current(false);
  const HookNote before = hook_note();
  const std::span<const KernelMessage> messages = loader_.read();
  bool doorbell = false;
  for (const KernelMessage& message : messages) {
    if (message.kind != Kind::fault) {
      memory_.hearing(&message);
      hear(message, before);
    }
    doorbell |= message.kind == Kind::fault && doorbell_.page().contains(message.fault.address);
  }
  memory_.hearing(nullptr);
  if (agent_ && !memory_.is_mid_fork()) agent_->orders().end_reading();
  listener_.events_read();
  if (shards_.are_running() && !memory_.are_lanes_lent()) (void)loader_.withdraw();
  if (doorbell) on_doorbell();
  if (!changes_.empty()) changes_.apply();
  listener_.set_current(changes_.empty());
  for (const KernelMessage& message : messages) {
    if (message.kind == Kind::fault && !listener_.turns_away(message.fault))
      on_fault(message.fault);
  }
}

// That daemon may have died in its turn, which lasts until the orders have been marked.
void Paging::inherit_events(const std::vector<kept::Found<kept::Event>>& recorded,
                            const std::vector<KernelMessage>& unheard,
                            const std::function<int(int32_t)>& child) {
  Range last_move;
  const auto repeat = [&](KernelMessage event) {
    if (event.kind == Kind::fork) event.child = child(event.child);
    if (event.kind != Kind::fork || event.child >= 0) on_event(event, hook_note());
    last_move = event.kind == Kind::move ? event.range : Range{};
  };
  for (const auto& event : recorded) {
    event->stage == kept::Event::Stage::heard ? repeat(message_of(*event))
                                              : changes_.inherit(event);
  }
  // It may have died between the move that an unmap stands for and the unmap itself.
  for (const KernelMessage& event : unheard) {
    const bool may_be_move = event.kind == Kind::unmap && event.range != last_move;
    may_be_move ? hear(event, hook_note()) : repeat(event);
  }
  if (agent_ && !memory_.is_mid_fork()) agent_->orders().end_reading();
  listener_.events_read();
  changes_.apply_later();
}

// An unmap may mean something else: see job::Remapping.
void Paging::hear(const KernelMessage& event, const HookNote& before) {
  if (event.kind == Kind::unmap && moves_lose_watch()) {
    if (agent_->orders().hears_put_back(event.range)) return;
    if (const std::optional<uintptr_t> to = agent_->orders().target_of_move(event.range))
      on_event({.kind = Kind::move, .range = event.range, .to = *to}, before);
  }
  on_event(event, before);
}

void Paging::on_event(KernelMessage event, const HookNote& before) {
  // The agent empties its doorbell by a discard, or else by a move over the page below.
  const uintptr_t rung = doorbell_.address - (event.kind == Kind::unmap ? kOsPageBytes : 0);
  if (event.kind != Kind::fork && event.range.start == rung) return;
  if (event.kind == Kind::unmap) event.outcome = std::make_shared<UnmapOutcome>();
  if (!listener_.admit_event(event)) return;
  const auto mark = [this](Range range, uint8_t what) {
    if (agent_) agent_->orders().mark(range, what);
  };
  if (event.kind == Kind::fork) {
    mark(job::kEverywhere, job::Order::kForked);
    return changes_.add(Changes::Forked{listener_.forked(event.child), event.child});
  }
  if (event.kind == Kind::discard) {
    mark(event.range, 0);
    changes_.count_unrest();
    return changes_.add(Changes::Discarded{event.range});
  }
  mark(event.range, event.kind == Kind::move ? job::Order::kMoved : job::Order::kUnmapped);
  if (agent_ && agent_->orders().meets_give_back(event.range, event.kind == Kind::move))
    status_.fail(kMetReplacement);
  event.kind == Kind::move
      ? changes_.add(Changes::Moved{event.range, event.to})
      : changes_.add(Changes::Unmapped{.range = event.range,
                                       .outcome = event.outcome,
                                       .is_of_hook = is_of_hook(event.range, before)});
}

bool Paging::may_lend() {
  return agent_ && changes_.empty() && !loader_.paused() && !loader_.takes_only_faults() &&
         !space_.residency().parked() && listener_.allows_shards();
}

bool Paging::handed_back(const Fault& fault) {
  if (listener_.turns_away(fault)) return true;
  on_fault(fault);
  return faults_.predictors().must_hear_first(fault.thread);
}

bool Paging::missed(const PageMissed& miss) {
  if (listener_.turns_away(miss.fault)) return true;
  loader_.known_access().faulted(miss.fault.address);
  faults_.hear(miss);
  return faults_.predictors().must_hear_first(miss.fault.thread);
}

void Paging::on_fault(Fault fault) {
  if (doorbell_.page().contains(fault.address)) return;
  if (doorbell_.staging().contains(fault.address)) return faults_.serve(fault);
  if (fault.seen == Time()) fault.seen = timers_.now();
  if (!listener_.admit_fault(fault)) return;
  loader_.known_access().faulted(fault.address);
  if (changes_.empty()) unmap_lost_halves(loader_.take_unmapped(), memory_, changes_);
  faults_.serve(fault);
}

// A call may be about addresses that another thread has just left, so it waits for that one's
// event.
void Paging::on_doorbell() {
  if (!agent_) return ring_back();
  if (agent_->orders().call().ends_job)
    return status_.fail("a process has failed in a root from which it cannot reach its node");
  if (memory_.has_event()) return hear_call_.start_in(loader_.retry_delay());
  const job::Call& call = agent_->orders().call();
  if (call.result != job::Call::kUnanswered) return ring_back();
  if (std::exchange(has_heard_call_, true)) return;
  const Call copy{call.kind, call.range, call.value};
  if (listener_.admit_call(copy)) changes_.add(copy);
}

job::LayoutCall::State Paging::layout_call() { return hook_note().state; }

std::optional<Range> Paging::growth() { return agent_ ? agent_->orders().growth() : Range{}; }

Paging::HookNote Paging::hook_note() {
  if (!agent_) return {};
  const job::LayoutCall& call = agent_->orders().layout_call();
  return {call.state, call.from, call.to};
}

// A hook stays in its call until the event has been read, so a note of success that is older than
// that is about another.
bool Paging::is_of_hook(Range unmapped, const HookNote& before) {
  using State = job::LayoutCall::State;
  const HookNote note = before.state == State::none ? hook_note() : before;
  return before.state != State::trusted && note.state != State::none &&
         (unmapped.within(note.from) == unmapped || unmapped.within(note.to) == unmapped);
}

void Paging::vacating(Range range) {
  loader_.known_access().forget(range);
  faults_.fresh_mappings().forget(range);
  listener_.vacating(range);
}

void Paging::applied() {
  const bool is_stalled = loader_.is_stalled();
  listener_.set_reading(!is_stalled);
  if (agent_) {
    agent_->hold(!changes_.empty() || is_stalled);
    agent_->set_stalled(is_stalled);
  }
  listener_.set_current(changes_.empty());
  listener_.changes_applied();
  faults_.serve_held();
  listener_.held_faults_served();
}

void Paging::answer(std::optional<int64_t> result) {
  if (!result) return changes_.repeat_call();
  if (agent_) {
    agent_->orders().call().result = *result;
    agent_->orders().layout_call().state = job::LayoutCall::State::none;
  }
  has_heard_call_ = false;
  ring_back();
}

// A reader that is no caller waits for the answer to the call that has begun, if one has.
void Paging::ring_back() {
  if (agent_ && agent_->orders().call().result == job::Call::kUnanswered) return;
  const std::array<uint64_t, kOsPageBytes / sizeof(uint64_t)> page{doorbell_.number};
  const auto filled = memory_.fill(doorbell_.page(), std::as_bytes(std::span(page)));
  if (filled.status == ProcessMemory::Status::busy)
    ring_back_.start_in(loader_.is_stalled() ? loader_.retry_delay() : kRetryDelay);
  if (filled.status == ProcessMemory::Status::failed) status_.fail(kNoMemoryForPage);
}

std::optional<int64_t> Paging::map(const Area& area) {
  const auto is_watched = area.image ? memory_.watch_image(area.range) : memory_.watch(area.range);
  if (!is_watched) return std::nullopt;
  if (!*is_watched) return -ENOMEM;
  space_.map(area);
  faults_.fresh_mappings().add(area.range);
  return 0;
}

// Memory that has come into doubt has no area, and is still watched. So is what it grows by, but by
// the lane of the page before, and its next move would end the job.
bool Paging::give_to_lanes(Range added) {
  if (!memory_.stripes().cover(added.start)) return true;
  const auto status = memory_.status_at({added.start - kOsPageBytes, added.start});
  if (status == ProcessMemory::Status::busy) return false;
  return status == ProcessMemory::Status::unmapped || memory_.watch(added).has_value();
}

std::optional<int64_t> Paging::grow(Range range) {
  space_.forget_unconfirmed(range);
  const Area* below = space_.areas().find(range.start - 1);
  if (below == nullptr) return give_to_lanes(range) ? std::optional(0) : std::nullopt;
  if (below->file) return 0;
  Area added = *below;
  added.range = range;
  return map(added);
}

}  // namespace pagelend::pager
