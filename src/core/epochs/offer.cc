#include "core/epochs/offer.h"

namespace pagelend {
namespace {

/// What a lender offers to take a second, for each Gb/s of its link: a third of that.
constexpr size_t kIntakePagesForGbps = 5'000;

/// A node with less than this part of its memory to spare is about to evict, or has just done so.
constexpr size_t kLeastSpare = 32;

/// The link sets the pace at which pages leave. This is only how often their number is reviewed.
constexpr Duration kBetweenGivingBack = 500us;
constexpr Duration kBetweenReopening = 8ms;

size_t less(size_t pages, size_t taken) { return pages - std::min(pages, taken); }

}  // namespace

Offer::Offer(Timers& timers, Duration epoch, Memory& memory, ResidentSet& resident, Lender& lender,
             bool lend, unsigned link_gbps, std::function<void(size_t room)> opened)
    : timers_(timers),
      epoch_(epoch),
      memory_(memory),
      resident_(resident),
      lender_(lender),
      lend_(lend),
      intake_(kIntakePagesForGbps * link_gbps * static_cast<size_t>(epoch / 1ms) / 1000),
      forecast_(timers, epoch, memory, [this](bool rose) { demand_grew(rose); }),
      idle_(timers, resident),
      opened_(std::move(opened)),
      give_back_(timers, [this] { give_back(); }),
      reopen_(timers, [this] { reopen(); }),
      reviewed_(timers.now()) {}

Summary Offer::review(Age cutoff) {
  cutoff_ = cutoff;
  forecast_.review();
  idle_.review();
  resident_.review_sleep(epoch_);
  const AgeHistogram fetched = review_fetches();

  set_terms();
  known_ = weight_;

  Summary summary{.nodes = 1};
  if (!lends()) return summary;
  // What a node that evicts has free is its headroom.
  if (memory_.room() > 2 * lead() && !limit_)
    summary.passing = std::min({forecast_.more(), memory_.room(), memory_.hosted_cap()});
  AgeHistogram held;
  held.pages.at(kAgeAsleep) = dormant();
  summary.held = PackedAges::of(held);
  if (!open()) return summary;
  // Nobody can get the slack, so counting it would keep a full cluster from displacing.
  const size_t free = less(memory_.room_to_host() + lender_.lapsed(), slack_for(memory_.hosted()));
  summary.free = less(free, held_back());
  summary.lasting = less(free, forecast_.more());
  held += lender_.ages();
  held += idle_.ages();
  summary.held = PackedAges::of(held);
  summary.fetched = PackedAges::of(fetched);
  return summary;
}

AgeHistogram Offer::review_fetches() {
  const Duration passed = timers_.now() - std::exchange(reviewed_, timers_.now());
  AgeHistogram fetched = lender_.take_fetches();
  for (Age age = 0; age < kAgeBuckets; ++age) {
    fetches_.at(age).update(fetched.pages.at(age), passed, epoch_);
    fetched.pages.at(age) = static_cast<uint64_t>(fetches_.at(age).a_second() * 3600);
  }
  return fetched;
}

void Offer::set_stale_from(Age age) {
  if (std::exchange(stale_from_, age) != age) set_terms();
}

size_t Offer::borrowable() const {
  return open() ? less(memory_.room_to_host() + lender_.lapsed(), held_back()) : 0;
}

void Offer::make_room(size_t pages) {
  if (open() && forecast_.more() == 0) forecast_.gave_up(idle_.give_up(pages, cutoff_));
}

size_t Offer::dormant() const {
  if (!lends() || limit_ || forecast_.imminent() > 0) return 0;
  return std::min(resident_.dormant(), less(coming_cap(), memory_.room()));
}

void Offer::make_sleepers_give_way(size_t guests) {
  const size_t wanted =
      memory_.limit() / kLeastSpare + std::min({guests, intake_, memory_.limit() / 2});
  const size_t pages = std::min(dormant(), less(wanted, memory_.free()));
  if (guests == 0 || pages == 0) return;
  resident_.shed(pages);
  forecast_.gave_up(pages);
}

void Offer::expect_growth(size_t pages) {
  outside_growth_ = pages;
  outside_grows_until_ = timers_.now() + 1s;
  demand_grew(true);
}

void Offer::drain(bool draining) {
  draining_ = draining;
  give_back_.soon();
  set_terms();
}

void Offer::limit_hosted(std::optional<size_t> pages, Surplus surplus) {
  surplus_ = surplus;
  if (std::exchange(limit_, pages) != pages) set_terms();
  if (limit_ && !give_back_.running()) give_back_.soon();
}

void Offer::demand_grew(bool rose) {
  if (rose) set_terms();
  if (rose && shortage_ && !reopen_.running()) reopen_.start_in(kBetweenReopening);
  if (memory_.hosted() > 0 && !give_back_.running() && in_the_way().wanted > 0) give_back_.soon();
}

// A job has ended, or may have stopped growing.
void Offer::reopen() {
  set_terms();
  if (weight_ > known_ + 2 * lead()) opened_(known_ = weight_);
  if (forecast_.imminent() > forecast_.promised() && memory_.room() > 2 * lead()) {
    reopen_.start_in(kBetweenReopening);
  }
}

size_t Offer::lead() const { return std::min<size_t>(memory_.limit() / kLeastSpare, 2048); }

// Guests that start to leave with twice their size to spare escape a job that grows at three times
// the link's speed. But the forecast overshoots. So a job is expected to double at most, and no
// guest is dropped until it is close.
Offer::InTheWay Offer::in_the_way() const {
  const size_t hosted = memory_.hosted();
  const size_t room = memory_.room_to_host();
  const size_t needed = std::max({draining_ ? hosted : 0, less(hosted, limit_.value_or(hosted)),
                                  less(std::min(held_back(), lead()), room)});
  const size_t coming =
      std::max(forecast_.promised(),
               shortage_ ? 0 : std::min({forecast_.imminent(), memory_.own(), 2 * hosted}));
  const size_t wanted = std::max({needed, less(coming, room + lender_.lapsed()),
                                  less(hosted - lender_.lapsed(), coming_cap())});
  return {std::min(wanted, hosted), std::min(needed, hosted)};
}

size_t Offer::coming_cap() const {
  return less(memory_.hosted_cap(), timers_.now() < outside_grows_until_ ? outside_growth_ : 0);
}

void Offer::give_back() {
  const auto [wanted, needed] = in_the_way();
  const size_t over = less(memory_.hosted(), limit_.value_or(memory_.hosted()));
  if (over > 0 && surplus_ == Surplus::drop) {
    lender_.shed(std::min(over, 4 * DroppedPages::kMaxPages), 0);
  } else {
    lender_.send_away(wanted, needed);
  }
  // An announced job may take minutes to come, while its guests have nowhere to go.
  const bool stuck = std::exchange(last_wanted_, wanted) == wanted && needed == 0;
  if (wanted > 0) give_back_.start_in(stuck ? kBetweenReopening : kBetweenGivingBack);
}

// A guest that soon has to move on costs a push, but a page that finds no place costs a disk read.
size_t Offer::held_back() const {
  const size_t for_demand = shortage_ ? forecast_.imminent() : forecast_.more();
  const size_t most = std::min(limit_.value_or(SIZE_MAX), coming_cap());
  return std::max(for_demand, less(memory_.room_to_host() + memory_.hosted(), most));
}

// A node that expects to drop most of its guests does not even exchange them.
bool Offer::open() const {
  const size_t spare = less(memory_.room(), held_back());
  return lends() && spare >= std::max((memory_.hosted() - lender_.lapsed()) / 2,
                                      memory_.limit() / kLeastSpare);
}

// The intake outlasts a late plan, and leaves room for pages that replace those that were freed.
void Offer::set_terms() {
  const size_t slack = slack_for(memory_.hosted());
  lender_.set_terms(
      {.intake = open() ? 2 * intake_ : 0,
       .displace_from = std::min(cutoff_, stale_from_),
       .keep_free = held_back(),
       .latecomers_above = lends() && !limit_ ? forecast_.promised() + 2 * lead() : memory_.limit(),
       .slack = slack,
       .lends = lends()});
  weight_ = std::min(less(lender_.room(), slack), intake_);
  known_ = std::min(known_, weight_);
}

}  // namespace pagelend
