#include "heap/paging/changes.h"

#include <ranges>

#include "heap/paging/unwatched_moves.h"

namespace pagelend::pager {
namespace {

using Type = kept::Event::Type;
using Stage = kept::Event::Stage;

/// That wait for the agent. Reading cannot stop instead, since the agent may cause events too.
constexpr size_t kMaxChanges = 65536;
constexpr size_t kMaxChangesAtOnce = 64;
/// Of those that are kept until no other is on its way.
constexpr size_t kMaxApplied = 4096;
constexpr size_t kEventsUntilCalmIsNeeded = kMaxApplied / 8;
/// Nothing has slowed the process, which can get no page meanwhile and would wait for ever.
constexpr size_t kMaxEventsWithoutCalm = kMaxChanges;
constexpr const char* kRestless =
    "its raw system calls never pause, so it can get no page; see pagelend run --swap";
constexpr const char* kOutOfOrder = "the kernel had told of its raw system calls out of order";
constexpr const char* kTooLate =
    "a raw system call moved memory, and the kernel told of that too late to follow it";
constexpr const char* kUnwatched = "memory that it has moved could not be watched again";
constexpr const char* kFailed =
    "the kernel told of an unmap by a raw system call that may have failed";
constexpr const char* kFailedInUse =
    "an unmap by a raw system call failed during the eviction of a page that was in use";

}  // namespace

Changes::Changes(Slicer& slicer, JobStatus& status, AddressSpace& space, ProcessMemory& memory,
                 Loader& loader, Evictor& evictor, Listener& listener)
    : timers_(slicer.timers()),
      status_(status),
      space_(space),
      memory_(memory),
      loader_(loader),
      evictor_(evictor),
      listener_(listener),
      apply_more_(slicer, [this] { apply(); }),
      await_calm_(timers_, [this] { await_calm(); }),
      ask_again_(timers_, [this] { apply(); }) {}

void Changes::add(Change change) {
  const Call* call = std::get_if<Call>(&change);
  if (call != nullptr && call->empties_range()) queue_.emplace_back(Discarded{call->range});
  if (std::holds_alternative<Unmapped>(change) || std::holds_alternative<Moved>(change))
    count_unrest();
  keep(change);
  queue_.push_back(std::move(change));
}

void Changes::cut_later(uintptr_t address) {
  add(Step{[this, address] {
    if (!recall_near({address, address})) return false;
    space_.split_at(address);
    return true;
  }});
  loader_.pause();
  apply_later();
}

void Changes::count_unrest() {
  if (++events_since_calm_ == kMaxEventsWithoutCalm) status_.fail(kRestless);
  await_calm_.no_later_than(timers_.now() + kRetryDelay);
}

// A call needs no record, since its thread makes it again.
void Changes::keep(Change& change) const {
  const auto record = [this](Type type, Range range, uintptr_t to = 0, int userfaultfd = -1) {
    return Record(space_.record().id(), {.descriptors = {userfaultfd},
                                         .type = type,
                                         .start = range.start,
                                         .end = range.end,
                                         .to = to});
  };
  if (auto* unmapped = std::get_if<Unmapped>(&change)) {
    unmapped->record = record(Type::unmapped, unmapped->range);
  } else if (auto* discarded = std::get_if<Discarded>(&change)) {
    discarded->record = record(Type::discarded, discarded->range);
  } else if (auto* moved = std::get_if<Moved>(&change)) {
    moved->record = record(Type::moved, moved->from, moved->to);
  } else if (auto* forked = std::get_if<Forked>(&change)) {
    forked->record = record(Type::forked, {}, 0, forked->userfaultfd);
  }
}

void Changes::keep_overtaken(const Record& move, Range range) {
  overtaken_.emplace_back(move.id(), kept::Overtaken{range.start, range.end});
}

// LateEvents hears again all that it had heard, and so comes to the same state.
void Changes::inherit(const kept::Found<kept::Event>& earlier) {
  const kept::Event& event = *earlier;
  const Range range{event.start, event.end};
  Record record(space_.record().id(), event);
  record->moved_bytes = event.moving_bytes;
  ++events_since_calm_;
  await_calm_.start_in(kRetryDelay);
  if (event.type == Type::unmapped) {
    late_events_.admit_unmap(range, may_have_grown(range));
  } else {
    AreaMap areas;
    for (const auto& area : earlier.all<kept::Overtaken>()) {
      areas.put({.range = {area->start, area->end}});
      keep_overtaken(record, {area->start, area->end});
    }
    late_events_.admit_move(areas, range, {event.to, event.to + range.bytes()});
  }
  if (event.stage == Stage::applied || event.moving_bytes == range.bytes())
    return void(finish(record));
  queue_.emplace_back(Moved{{range.start + event.moving_bytes, range.end},
                            event.to + event.moving_bytes,
                            true,
                            std::move(record)});
}

bool Changes::finish(Record& record) {
  if (!record) return true;
  kept::in_order();
  record->stage = Stage::applied;
  if (applied_.size() < kMaxApplied) {
    applied_.push_back(std::move(record));
  } else if (!doubt_) {
    doubt_ = status_.doubt(kOutOfOrder);
  }
  return true;
}

// The oldest go first, so those that are left still make sense.
void Changes::forget_late_events() {
  late_events_.clear();
  for (Record& record : applied_) record = {};
  applied_.clear();
  overtaken_.clear();
  doubt_ = {};
  events_since_calm_ = 0;
}

bool Changes::needs_calm() const { return events_since_calm_ >= kEventsUntilCalmIsNeeded; }

bool Changes::is_restless() const { return events_since_calm_ >= 2 * kEventsUntilCalmIsNeeded; }

void Changes::await_calm() {
  queue_.empty() && !memory_.has_event() ? forget_late_events()
                                         : await_calm_.start_in(loader_.retry_delay());
}

void Changes::drop_calls() {
  std::erase_if(queue_, [](const Change& change) {
    return std::holds_alternative<Call>(change) || std::holds_alternative<Step>(change);
  });
}

bool Changes::has_forks() const {
  return std::ranges::any_of(
      queue_, [](const Change& change) { return std::holds_alternative<Forked>(change); });
}

bool Changes::has_moves() const {
  return std::ranges::any_of(
      queue_, [](const Change& change) { return std::holds_alternative<Moved>(change); });
}

AreaMap Changes::left_by_moves() const {
  AreaMap left;
  for (const Change& change : queue_) {
    if (const auto* move = std::get_if<Moved>(&change)) left.put({.range = move->from});
  }
  return left;
}

bool Changes::has_moves_to(Range range) const {
  return std::ranges::any_of(queue_, [range](const Change& change) {
    const auto* move = std::get_if<Moved>(&change);
    return move != nullptr && range.overlaps({move->to, move->to + move->from.bytes()});
  });
}

void Changes::apply() {
  const auto apply_any = [this](auto& change) { return apply(change); };
  loader_.end_stall();
  for (size_t left = kMaxChangesAtOnce; !queue_.empty() && !given_up_; --left) {
    if (left == 0) apply_more_.ask();
    if (!loader_.withdraw() || left == 0 || is_stalled() || !std::visit(apply_any, queue_.front()))
      break;
    queue_.pop_front();
    loader_.forget_stale();
  }
  if (queue_.size() > kMaxChanges) {
    status_.fail("its agent has stopped in the middle of an eviction");
  }
  queue_.empty() && !is_stalled() ? loader_.resume() : loader_.pause();
  if (is_stalled()) ask_again_.start_in(loader_.retry_delay());
  listener_.applied();
}

bool Changes::may_have_grown(Range range) const {
  return range.within(job::kWithoutRawGrowth) != range || !listener_.rules_out_raw_growth();
}

// An unmap that has come in its turn has left nothing watched, but for what has moved in since. The
// mapping below may also have grown by it, which only a program with one thread is trusted to do.
std::optional<bool> Changes::is_late(Range unmapped) const {
  using Status = ProcessMemory::Status;
  // A look at unmapped addresses takes the mapping lock, and so outlasts the calm that it needs.
  if (is_restless() && !may_have_grown(unmapped)) return false;
  for (const Area& part : late_events_.filled_unseen(unmapped)) {
    const Range half{part.range.start, part.range.start + kOsPageBytes};
    const Status alone = memory_.status_at(half);
    const Status joined = memory_.status_at({half.start - kOsPageBytes, half.end});
    if (alone == Status::busy || joined == Status::busy) return std::nullopt;
    if (alone == Status::unmapped || alone == Status::dead || has_moves_to(half)) continue;
    if (joined == Status::unmapped || !listener_.has_one_thread()) return true;
  }
  return false;
}

// The unmap itself is the first in the queue.
FailedUnmaps::Others Changes::others_near(Range unmapped) const {
  FailedUnmaps::Others others;
  const Range near{unmapped.start - std::min(unmapped.start, kOsPageBytes), unmapped.end};
  const auto note = [near](auto& events, Range from, std::optional<uintptr_t> moved_to) {
    const Range to = moved_to ? Range{*moved_to, *moved_to + from.bytes()} : Range{};
    if (from.overlaps(near) || to.overlaps(near)) events.push_back({from, to});
  };
  for (const Record& event : applied_) {
    note(others.before, {event->start, event->end},
         event->type == Type::moved ? std::optional(event->to) : std::nullopt);
  }
  for (const Change& change : queue_ | std::views::drop(1)) {
    if (const auto* later = std::get_if<Unmapped>(&change)) {
      note(others.after, later->range, {});
    } else if (const auto* moved = std::get_if<Moved>(&change)) {
      note(others.after, moved->from, moved->to);
    }
  }
  others.overtaken = late_events_.overtaken();
  return others;
}

// A hook that has failed waits for an answer, so no other's note can have replaced its own. So does
// one that has grown a mapping, but that may begin while the node looks.
UnmapOutcome Changes::outcome_of(Unmapped& change) {
  using State = job::LayoutCall::State;
  const State hook = change.is_of_hook ? listener_.layout_call() : State::none;
  change.is_unconfirmed = !change.is_of_hook || (hook != State::trusted && hook != State::none);
  if (!change.is_unconfirmed) return UnmapOutcome::done;
  const std::optional<Range> growth = listener_.growth();
  FailedUnmaps::Others others = others_near(change.range);
  others.are_complete = !doubt_;
  others.may_grow_unseen = !listener_.rules_out_raw_growth();
  others.is_growing = !growth;
  if (growth && !growth->empty()) others.grown = *growth;
  const UnmapOutcome outcome = failed_unmaps_.judge(change.range, others, hook);
  return outcome == UnmapOutcome::done || listener_.growth() == growth ? outcome
                                                                       : UnmapOutcome::undecided;
}

// The agent has heard of the unmap, and may have believed it.
bool Changes::keep_range(Range range) {
  if (!evictor_.recall(range)) return false;
  return !evictor_.has_abandoned(range) || give_up(kFailedInUse);
}

bool Changes::apply(Unmapped& change) {
  if (change.outcome) {
    UnmapOutcome& outcome = *change.outcome;
    if (outcome == UnmapOutcome::undecided) outcome = outcome_of(change);
    if (outcome == UnmapOutcome::unknown) return give_up(kFailed);
    if (outcome == UnmapOutcome::undecided) ask_again_.start_in(kRetryDelay);
    if (outcome != UnmapOutcome::done)
      return outcome == UnmapOutcome::failed && keep_range(change.range);
    change.outcome.reset();
  }
  const std::optional<bool> late = change.admitted ? false : is_late(change.range);
  if (!late) {
    ask_again_.start_in(kRetryDelay);
    return false;
  }
  if (*late) return give_up(kTooLate);
  if (!std::exchange(change.admitted, true)) {
    const auto admitted = late_events_.admit_unmap(change.range, may_have_grown(change.range));
    if (!admitted) return give_up(kTooLate);
    const std::vector<Range>& parts = *admitted;
    if (parts.empty()) return finish(change.record);
    change.range = parts.front();
    if (parts.size() > 1) {
      // It goes with the part that is applied last.
      Record record = std::move(change.record);
      const bool is_unconfirmed = change.is_unconfirmed;
      queue_.pop_front();
      for (const Range part : parts) {
        queue_.emplace_front(Unmapped{.range = part,
                                      .admitted = true,
                                      .record = std::exchange(record, {}),
                                      .is_unconfirmed = is_unconfirmed});
      }
      apply_more_.ask();
      return false;
    }
  }
  listener_.vacating(change.range);
  if (!recall_near(change.range)) return false;
  const Range slice = space_.first_slice(change.range);
  if (change.is_unconfirmed) failed_unmaps_.mark_stored(slice);
  space_.unmap(slice);
  return advance(change.range, slice) && finish(change.record);
}

bool Changes::apply(Discarded& change) {
  listener_.vacating(change.range);
  if (!recall_near(change.range)) return false;
  const Range slice = space_.first_slice(change.range);
  space_.discard(slice);
  return advance(change.range, slice);
}

bool Changes::apply(Moved& change) {
  const Range to{change.to, change.to + change.from.bytes()};
  if (to.overlaps(change.from)) return true;
  if (!std::exchange(change.admitted, true)) {
    if (!late_events_.admit_move(space_.areas(), change.from, to)) return give_up(kTooLate);
    for (const Area& area : space_.areas().within(to)) keep_overtaken(change.record, area.range);
  }
  kept::Event& record = *change.record;
  record.stage = Stage::admitted;
  for (const Range range : {change.from, to}) {
    listener_.vacating(range);
    if (!recall_near(range)) return false;
  }
  const size_t bytes =
      std::min(space_.first_slice(change.from).bytes(), space_.first_slice(to).bytes());
  const Range slice{change.from.start, change.from.start + bytes};
  if (listener_.moves_lose_watch()) {
    const std::optional<bool> is_watched = watch_moved(space_, memory_, slice, change.to);
    if (!is_watched) ask_again_.start_in(kRetryDelay);
    if (is_watched != true) return is_watched.has_value() && give_up(kUnwatched);
  }
  space_.move(slice, std::exchange(change.to, change.to + bytes), [&] {
    record.moving_bytes += bytes;
    kept::in_order();
  });
  kept::in_order();
  record.moved_bytes = record.moving_bytes;
  return advance(change.from, slice) && finish(change.record);
}

bool Changes::apply(Forked& change) {
  if (!recall_near(job::kEverywhere)) return false;
  if (change.make_child) change.child = std::exchange(change.make_child, {})();
  if (!change.child) return true;
  const Range slice = space_.first_slice(change.uncopied);
  change.child->space->copy_from(space_, slice);
  if (!advance(change.uncopied, slice)) return false;
  change.child->copied();
  return true;
}

bool Changes::apply(const Call& call) {
  forget_late_events();
  if (call.changes_pages() && !recall_near(call.range.within(job::kEverywhere))) return false;
  listener_.carry_out(call);
  if (repeats_call_) ask_again_.start_in(kRetryDelay);
  return !std::exchange(repeats_call_, false);
}

// The change stays for ever, so that no fault is served from tables which have missed it.
bool Changes::give_up(const char* reason) {
  given_up_ = true;
  status_.fail(reason);
  return false;
}

// Takes the slice off a change's range, and says whether that was the last.
bool Changes::advance(Range& left, Range slice) {
  left.start = slice.end;
  if (!left.empty()) apply_more_.ask();
  return left.empty();
}

// A change may split a chunk, which renames all the pages after the cut.
bool Changes::recall_near(Range range) const {
  return evictor_.recall(
      {range.start - std::min(range.start, Chunk::kMaxBytes), range.end + Chunk::kMaxBytes});
}

}  // namespace pagelend::pager
