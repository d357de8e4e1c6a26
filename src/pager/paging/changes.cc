#include "pager/paging/changes.h"

namespace pagelend::pager {
namespace {

/// That wait for the agent. Reading cannot stop instead, since the agent may cause events too.
constexpr size_t kMaxChanges = 65536;
constexpr size_t kMaxChangesAtOnce = 64;
constexpr const char* kTooLate =
    "a raw system call moved memory, and the kernel told of that too late to follow it";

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
      await_calm_(timers_, [this] { await_calm(); }) {}

void Changes::add(Change change) {
  const Call* call = std::get_if<Call>(&change);
  if (call != nullptr && call->empties_range()) queue_.emplace_back(Discarded{call->range});
  if (std::holds_alternative<Unmapped>(change))
    await_calm_.no_later_than(timers_.now() + kRetryDelay);
  queue_.push_back(std::move(change));
}

void Changes::await_calm() {
  queue_.empty() && !memory_.has_event() ? late_events_.clear() : await_calm_.start_in(kRetryDelay);
}

void Changes::drop_calls() {
  std::erase_if(queue_, [](const Change& change) {
    return std::holds_alternative<Call>(change) || std::holds_alternative<Step>(change);
  });
}

// They become steps that do nothing, since erasing them could move the step that is running.
void Changes::forget_replacement(Range range, Range spare) {
  for (Change& change : queue_) {
    const auto* unmapped = std::get_if<Unmapped>(&change);
    const auto* discarded = std::get_if<Discarded>(&change);
    const auto* moved = std::get_if<Moved>(&change);
    if ((unmapped != nullptr && (unmapped->range == range || unmapped->range == spare)) ||
        (discarded != nullptr && discarded->range == spare) ||
        (moved != nullptr && moved->from == spare)) {
      change = Step{[] { return true; }};
    }
  }
}

bool Changes::has_forks() const {
  return std::ranges::any_of(
      queue_, [](const Change& change) { return std::holds_alternative<Forked>(change); });
}

void Changes::apply() {
  const auto apply_any = [this](auto& change) { return apply(change); };
  for (size_t left = kMaxChangesAtOnce; !queue_.empty() && !given_up_; --left) {
    if (left == 0) apply_more_.ask();
    loader_.withdraw();
    if (left == 0 || !std::visit(apply_any, queue_.front())) break;
    queue_.pop_front();
    loader_.forget_stale();
  }
  if (queue_.size() > kMaxChanges) {
    status_.fail("its agent has stopped in the middle of an eviction");
  }
  queue_.empty() ? loader_.resume() : loader_.pause();
  listener_.applied();
}

bool Changes::apply(Unmapped& change) {
  if (!std::exchange(change.admitted, true)) {
    const auto admitted = late_events_.admit_unmap(change.range);
    if (!admitted) return give_up();
    const std::vector<Range>& parts = *admitted;
    if (parts.empty()) return true;
    change.range = parts.front();
    if (parts.size() > 1) {
      queue_.pop_front();
      for (const Range part : parts) queue_.emplace_front(Unmapped{part, true});
      apply_more_.ask();
      return false;
    }
  }
  listener_.vacating(change.range);
  if (!recall_near(change.range)) return false;
  const Range slice = space_.first_slice(change.range);
  space_.unmap(slice);
  return advance(change.range, slice);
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
  if (!std::exchange(change.admitted, true) &&
      !late_events_.admit_move(space_.areas(), change.from, to)) {
    return give_up();
  }
  for (const Range range : {change.from, to}) {
    listener_.vacating(range);
    if (!recall_near(range)) return false;
  }
  const size_t bytes =
      std::min(space_.first_slice(change.from).bytes(), space_.first_slice(to).bytes());
  const Range slice{change.from.start, change.from.start + bytes};
  space_.move(slice, std::exchange(change.to, change.to + bytes));
  return advance(change.from, slice);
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
  late_events_.clear();
  if (call.changes_pages() && !recall_near(call.range.within(job::kEverywhere))) return false;
  listener_.carry_out(call);
  return true;
}

// The change stays for ever, so that no fault is served from tables which have missed it.
bool Changes::give_up() {
  given_up_ = true;
  status_.fail(kTooLate);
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
