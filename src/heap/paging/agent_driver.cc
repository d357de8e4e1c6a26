#include "heap/paging/agent_driver.h"

namespace pagelend::pager {
namespace {

/// A silent agent is given this long, unless its process is seen to be stopped.
constexpr Duration kMaxSilence = 1s;
/// One that is merely slow should not take its job over a cap.
constexpr Duration kSilenceUntilFrozen = 5s;
constexpr Duration kLookInterval = 20ms;
constexpr Duration kStepInterval = 100ms;
/// Each of the process's other threads may come before the agent's at the tracer, and want a page.
constexpr size_t kPagesForStep = 16;
constexpr Duration kRestWhenFruitless = 1s;
/// Each with its rest. One round takes milliseconds, and may fail for a reason that passes.
constexpr size_t kMaxFruitlessRounds = 5;
constexpr Duration kRestWhenSpared = 100ms;
/// The agent gets a thread more or fewer if batches have taken these parts of such an interval.
constexpr Duration kReviewInterval = 30ms;
constexpr double kTooBusy = 0.85;
constexpr double kTooIdle = 0.6;
constexpr Duration kBetweenQuestions = 2s;
constexpr size_t kMostQueuedInARow = 15;
constexpr size_t kLongBacklog = 4 * job::Control::kMaxOrders;
constexpr size_t kMaxSparedPages = (size_t{64} << 20U) / kPageBytes;

}  // namespace

AgentDriver::AgentDriver(Timers& timers, Quota& quota, JobStatus& status, Residency& residency,
                         Evictor& evictor, Changes& changes, job::Control& control, Thread& thread)
    : timers_(timers),
      quota_(quota),
      status_(status),
      residency_(residency),
      evictor_(evictor),
      changes_(changes),
      thread_(thread),
      orders_(control, thread),
      work_(timers, [this] { work(); }),
      silence_(timers, [this] { on_silence(); }),
      follow_tracer_(timers, [this] { follow_tracer(); }),
      unpark_(timers, [this] { unpark(); }) {
  evictor_.use(&orders_);
  if (residency_.parked()) unpark_.soon();
}

AgentDriver::~AgentDriver() {
  evictor_.use(nullptr);
  set_frozen(false);
  count_overlooked(0);
  count_stuck(0);
}

void AgentDriver::hold(bool held) {
  if (std::exchange(held_, held) && !held) wake();
}

void AgentDriver::await_batch() {
  posted_ = timers_.now();
  silence_.start_in(kLookInterval);
}

void AgentDriver::set_stalled(bool is_stalled) {
  if (is_stalled && !is_silent_ && !silence_.running()) await_batch();
  if (std::exchange(is_stalled_, is_stalled) && !is_stalled && !orders_.busy()) end_silence();
}

void AgentDriver::end_silence() {
  silence_.cancel();
  follow_tracer_.cancel();
  set_frozen(false);
  count_overlooked(0);
  if (std::exchange(is_silent_, false)) residency_.unpark();
}

void AgentDriver::batch_done() {
  if (!orders_.busy()) return;
  worked_ += timers_.now() - posted_;
  end_silence();
  orders_.finish_batch();
  if (orders_.busy()) await_batch();
  changes_.apply();
  work();
}

void AgentDriver::work() {
  if (changes_.is_stalled() || held_) return;
  if (orders_.busy()) return queue_batch();
  queued_ = 0;
  if (evictor_.is_fruitless()) rest();
  if (thread_.has_other_work()) return;
  if (const bool awaits_disk = status_.must_await_disk(); awaits_disk || is_spared()) {
    stop_evicting();
    awaits_disk ? residency_.park_for_disk() : residency_.park();
    return unpark_.start_in(kRestWhenSpared);
  }
  if (quota_.memory().frames_are_short()) return work_.start_in(kLookInterval);
  orders_.share_among(threads_wanted());
  evictor_.post();
  if (orders_.busy()) await_batch();
}

// Whatever needs the agent idle gets its turn after a few.
void AgentDriver::queue_batch() {
  if (orders_.is_full() || queued_ == kMostQueuedInARow || is_silent_ || !thread_.may_queue() ||
      quota_.memory().frames_are_short() || status_.must_await_disk()) {
    return;
  }
  orders_.share_among(threads_wanted());
  evictor_.post();
  if (orders_.is_full()) ++queued_;
}

// Each further thread costs wake-ups, and is interrupted by the others' moves. Eight were slower
// than three: see journal/decisions/sweeps.md.
size_t AgentDriver::threads_wanted() {
  if (const Duration passed = timers_.now() - reviewed_; passed >= kReviewInterval) {
    const double busy = 1.0 * std::exchange(worked_, {}) / passed;
    if (busy > kTooBusy) threads_ = std::min(threads_ + 1, job::kMostEvictingThreads);
    if (busy < kTooIdle)
      threads_ = passed > 2 * kReviewInterval ? 1 : std::max<size_t>(threads_ - 1, 1);
    reviewed_ = timers_.now();
  }
  const size_t wanted = residency_.leaving() > kLongBacklog ? job::kMostEvictingThreads : threads_;
  const size_t threads = std::min(wanted, quota_.tuning().agent_buffer / kRunPages);
  if (threads > 1 && timers_.now() >= next_question_) {
    may_hire_ = thread_.may_hire();
    next_question_ = timers_.now() + kBetweenQuestions;
  }
  return may_hire_ ? threads : 1;
}

// Shells and the like stay able to start setuid programs.
bool AgentDriver::is_spared() const {
  if (!orders_.needs_filter() || !evictor_.has_victims_unasked()) return false;
  const size_t pages = residency_.size();
  return pages <= kMaxSparedPages && residency_.parked_on_node() + pages <= quota_.limit() / 16;
}

void AgentDriver::on_silence() {
  const Duration waited = timers_.now() - posted_;
  set_frozen(waited >= kSilenceUntilFrozen || thread_.is_stopped());
  if (!is_frozen_) silence_.start_in(waited < kMaxSilence ? kLookInterval : kMaxSilence);
  if ((!is_frozen_ && waited < kMaxSilence) || std::exchange(is_silent_, true)) return;
  park();
  count_overlooked(residency_.uncharged());
  waits_ = thread_.waits();
  follow_tracer_.start_in(kStepInterval);
  changes_.apply();
}

// A tracer that lets the agent go on call by call may itself wait for a page, as strace does for
// another thread's buffer. One that leaves the agent stopped gets no more than a parked process.
void AgentDriver::follow_tracer() {
  follow_tracer_.start_in(kStepInterval);
  if (residency_.may_grow() || !thread_.is_stopped()) return;
  const uint64_t waits = thread_.waits();
  if (std::exchange(waits_, waits) == waits) return;
  residency_.let_grow_by(kPagesForStep);
  changes_.apply();
}

void AgentDriver::count_overlooked(size_t pages) {
  quota_.memory().overlook(static_cast<ptrdiff_t>(pages - std::exchange(overlooked_pages_, pages)));
}

void AgentDriver::set_frozen(bool is_frozen) {
  if (std::exchange(is_frozen_, is_frozen) != is_frozen) quota_.add_frozen(is_frozen ? 1 : -1);
}

void AgentDriver::rest() {
  park();
  unpark_.start_in(kRestWhenFruitless);
  count_stuck(residency_.size());
  const bool crowds = status_.stuck_pages() > quota_.limit() / 2 || status_.crowds_node();
  // A fork or a daemon's death may have cut the last search short.
  thread_.search_code();
  if (crowds && evictor_.fruitless_rounds() >= kMaxFruitlessRounds) {
    status_.fail(
        "over half of its memory is locked or pinned, or without access, or read-only beside "
        "raw system calls, and cannot leave");
  }
}

void AgentDriver::count_stuck(size_t pages) {
  status_.add_stuck(static_cast<ptrdiff_t>(pages - std::exchange(stuck_pages_, pages)));
}

void AgentDriver::stop_evicting() {
  unpark_.cancel();
  orders_.recall(job::kEverywhere);
  evictor_.keep_all();
}

void AgentDriver::park() {
  stop_evicting();
  residency_.park();
}

void AgentDriver::unpark() {
  if (status_.must_await_disk()) return unpark_.start_in(kRestWhenSpared);
  count_stuck(0);
  residency_.unpark();
  changes_.apply();
}

}  // namespace pagelend::pager
