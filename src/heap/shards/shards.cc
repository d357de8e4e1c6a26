#include "heap/shards/shards.h"

namespace pagelend::pager {
namespace {

constexpr Duration kReviewInterval = 10ms;
/// Pages a millisecond. With fewer, a shard would sleep between any two, as the loop does.
constexpr size_t kRateToLend = 2;
/// From here on the loop looks for news by the clock, which is cheaper than being woken for it.
constexpr size_t kRateOfBatches = 20;
constexpr Duration kBatchInterval = 100us;
constexpr Duration kLookInterval = 1ms;
/// A fault that comes back has paid for a second thread, which costs less than a page gains.
constexpr size_t kMostHandedBackForEach = 2;
constexpr size_t kFewHandedBack = 32;
constexpr Duration kFirstPause = 50ms;
constexpr Duration kLongestPause = 2s;
/// A fault waits behind others once its shard works for this part of the time.
constexpr double kTooBusy = 0.5;
constexpr double kTooIdle = 0.22;
constexpr size_t kSlackReviewsToShrink = 8;
/// Events and calls come in bursts.
constexpr Duration kCalm = 100us;
/// Shards keep their claims through a shorter rest.
constexpr Duration kLongRest = 1ms;
constexpr Duration kIdleUntilDismissed = 1s;
/// Credit for this long at the present rate, and a burst of faults.
constexpr size_t kMillisecondsOfCredit = 2;
constexpr size_t kLeastCredit = 32;
/// If no room is made for so long, the process may be stopped. The loop knows what to do then.
constexpr Duration kLongestFamine = 100ms;

/// A store would take the line from every shard's cache.
template <class Value>
void set(std::atomic<Value>& shared, Value value) {
  if (shared.load() != value) shared = value;
}

}  // namespace

Shards::Shards(Timers& timers, Quota& quota, AddressSpace& space, ProcessMemory& memory,
               Loader& loader, Listener& listener)
    : timers_(timers),
      quota_(quota),
      space_(space),
      memory_(memory),
      loader_(loader),
      listener_(listener),
      next_pause_(kFirstPause),
      review_(timers, [this] { review(); }),
      attend_(timers, [this] { attend(); }) {
  loader_.on_fetch = std::bind_front(&Shards::count_fetch, this);
  loader_.rest_shards = [this] { return rest(); };
}

Shards::~Shards() {
  loader_.on_fetch = nullptr;
  loader_.rest_shards = nullptr;
}

void Shards::count_fetch(PageRef page) {
  if (!host_.hire || !memory_.stripes().cover(page.origin())) return;
  const auto [set, index] = space_.stored(page);
  const std::shared_ptr<const Locators> locators = set.locators();
  const PageIndex base =
      page->source == Page::Source::scratch ? space_.slots().patches().base_of(index) : index;
  const bool is_at_hand =
      page.chunk->image ? page.chunk->image->has(index) : base == PublishedPatches::kZeros;
  if (!locators || !(is_at_hand || locators->find(base))) return;
  ++fetched_;
  if (review_.running()) return;
  reviewed_ = timers_.now();
  review_.start_in(host_.is_forced ? 0ms : kReviewInterval);
}

bool Shards::rest() {
  if (!crew_) return true;
  disturbed_at_ = timers_.now();
  if (crew_->is_resting()) return true;
  if (crew_->is_running()) stopped_at_ = timers_.now();
  attend_.soon();
  const bool is_resting = crew_->rest();
  is_rest_awaited_ |= !is_resting;
  return is_resting;
}

std::shared_ptr<void> Shards::keep_away(std::function<void()> gone) {
  gone_ = std::move(gone);
  attend_.soon();
  return away_;
}

void Shards::review() {
  const Time now = timers_.now();
  const Duration passed = std::max(now - std::exchange(reviewed_, now), kReviewInterval);
  const Crew::Tally tally = crew_ ? crew_->take_tally() : Crew::Tally{};
  const size_t pages = tally.arrived + std::exchange(fetched_, 0);
  rate_ = pages * 1ms / passed;
  const bool is_forced = host_.is_forced;
  const bool is_busy =
      is_forced ? pages > 0 : rate_ >= (wanted_ > 0 ? kRateToLend / 2 : kRateToLend);
  if (is_busy && away_.use_count() == 1) {
    busy_at_ = now;
    if (wanted_ == 0 && now >= given_up_until_) wanted_ = is_forced ? job::kMostLanes : 1;
  } else if (now > busy_at_ + 2 * kReviewInterval) {
    wanted_ = 0;
  }
  if (are_running() && wanted_ > 0 && !is_forced) resize(tally, passed);
  if (wanted_ > 0 && !crew_ && may_run())
    crew_.emplace(timers_, quota_, space_, memory_, loader_, host_, [this] { attend(); });
  if (!crew_) return;
  crew_->hire(wanted_);
  review_.start_in(kReviewInterval);
  attend();
  // The offers of addresses that have been unmapped go only with the crew.
  const bool is_bloated = crew_->has_stale_sources() ||
                          crew_->commons().offers.bytes() > 2 * space_.table_bytes() + (1U << 20U);
  if (is_bloated) wanted_ = 0;
  if (!crew_->is_resting() || (!is_bloated && now < busy_at_ + kIdleUntilDismissed)) return;
  crew_->take_work_back();
  crew_.reset();
}

void Shards::resize(const Crew::Tally& tally, Duration passed) {
  if (tally.handed_back > kMostHandedBackForEach * tally.arrived + kFewHandedBack) {
    give_up_for(next_pause_);
    next_pause_ = std::min(2 * next_pause_, kLongestPause);
    return;
  }
  next_pause_ = std::max(next_pause_ - kReviewInterval, kFirstPause);
  const double busy = 1.0 * tally.worked / passed / static_cast<double>(crew_->size());
  slack_reviews_ = busy < kTooIdle ? slack_reviews_ + 1 : 0;
  if (busy > kTooBusy) wanted_ = 2 * crew_->size();
  if (slack_reviews_ < kSlackReviewsToShrink) return;
  wanted_ = std::max<size_t>(crew_->size() / 2, 1);
  slack_reviews_ = 0;
}

void Shards::give_up_for(Duration pause) {
  wanted_ = 0;
  given_up_until_ = timers_.now() + pause;
}

bool Shards::may_run() { return wanted_ > 0 && away_.use_count() == 1 && listener_.may_lend(); }

void Shards::attend() {
  if (gone_ && rest()) std::exchange(gone_, nullptr)();
  if (!crew_) return;
  if (crew_->take_event()) (void)rest();
  crew_->hear();
  if (crew_->is_running()) look_for_laggard();
  if (crew_->is_running() && (!may_run() || crew_->size_for(wanted_) != crew_->size()))
    (void)rest();
  if (!crew_->is_running() && crew_->rest() && std::exchange(is_rest_awaited_, false))
    listener_.shards_rest();
  serve_faults();
  steer();
}

// The whole daemon may have been stopped, so it is given one more look.
void Shards::look_for_laggard() {
  const Credit& credit = crew_->commons().credit;
  if (const uint64_t granted = credit.granted();
      std::exchange(granted_, granted) != granted || credit.awaited() == 0)
    fed_at_ = timers_.now();
  const bool has_laggard = crew_->has_laggard() || timers_.now() > fed_at_ + kLongestFamine;
  if (!std::exchange(has_seen_laggard_, has_laggard) || !has_laggard) return;
  has_seen_laggard_ = false;
  give_up_for(kFirstPause);
}

void Shards::serve_faults() {
  crew_->fetch_declined();
  const auto follow = [this](pid_t thread, bool is_loops) {
    std::atomic<pid_t>& place = crew_->commons().place_of(thread);
    if ((place.load() == thread) != is_loops) place = is_loops ? thread : 0;
  };
  const Crew::Faults faults = crew_->take_faults();
  for (const Fault& fault : faults.handed_back) follow(fault.thread, listener_.handed_back(fault));
  for (const PageMissed& miss : faults.missed) follow(miss.fault.thread, listener_.missed(miss));
}

void Shards::steer() {
  const Time now = timers_.now();
  if (crew_->is_resting() && now >= disturbed_at_ + kCalm && may_run() && !memory_.has_event()) {
    crew_->resume(wanted_);
    fed_at_ = now;
  }
  if (crew_->is_running()) {
    crew_->creditor().grant(kLeastCredit + kMillisecondsOfCredit * rate_);
    const bool has_batches = rate_ >= kRateOfBatches;
    ShardCommons& commons = crew_->commons();
    set(commons.clean_period, listener_.clean_period());
    set(commons.watch_period, space_.slots().patches().watch_period());
    set(commons.rings_for_misses, !has_batches);
    return attend_.start_in(has_batches ? kBatchInterval : kLookInterval);
  }
  const bool is_over = wanted_ == 0 || now >= stopped_at_ + kLongRest;
  if (is_over) crew_->take_work_back();
  if (!crew_->is_resting() || crew_->size_for(wanted_) > 0)
    attend_.start_in(now < stopped_at_ + 4 * kLongRest ? kCalm : kLookInterval);
}

}  // namespace pagelend::pager
