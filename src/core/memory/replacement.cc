#include "core/memory/replacement.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/age_counter.h"
#include "core/base/check.h"
#include "core/base/tuning.h"

namespace pagelend {
namespace {

/// In one turn of the loop.
constexpr size_t kMaxLookedAt = 65536;
/// With fewer, a few cold pages among hot ones would not be enough.
constexpr size_t kLooksForVictim = 16;
/// Looking is most of what a victim costs the loop, so from this pace on it is halved.
constexpr double kHurriedPace = 60'000;
/// The most of a region that one sweep takes where runs gain nothing.
constexpr size_t kSinglesPart = 4;
/// Newcomers have this part of the resident pages, which is more than a stream reads ahead.
constexpr size_t kNewcomersPart = 20;
/// A page that a thread has waited for is used at once, and each that is spared cuts a run.
constexpr size_t kDemandedNewcomersPart = 32;
constexpr size_t kMostDemandedNewcomers = 1024;
/// A page that is seen in use again within this part of memory's turnover is no hotter for it.
constexpr size_t kOneUsesPart = 4;
/// The price changes by a factor of e for this part of the pages, taken too many or too few.
constexpr size_t kSteadyPart = 8;
constexpr size_t kLeastSteady = 16;
constexpr size_t kMostSteady = 1024;
/// One sweep in this many takes a page at random. So every kind of page gives a few victims, and
/// one that has gone cold is found out.
constexpr size_t kSweepsForTrial = 64;

/// A tenant is being filled while fewer than this share of its arrivals have been here before.
constexpr double kFewReturns = 1.0 / 8;
/// It then gives the oldest of this many regions. A page that has come back, or was found, may be
/// in use. It is left to the sweeps until this many times as many pages have come as the tenant
/// has.
constexpr size_t kRegionsForOldest = 32;
constexpr size_t kTurnoversForReturned = 8;

/// A run interrupts every core that its process is using, and the more quickly that evicts, the
/// more it uses. So a run costs a miss for this many victims a second, within these bounds.
constexpr double kVictimsForCost = 25'000;
constexpr double kLeastRunCost = 0.3;
constexpr double kMostRunCost = 2;
/// A run across holes costs as much as this many others, and each hole this part of that. So the
/// fullest regions go first.
constexpr double kCallsAcrossHoles = 2;
constexpr double kHoleCost = 0.015;
constexpr Duration kPaceInterval = 50ms;

/// Each page's cost is asked for only while more than this share has one.
constexpr double kOftenCostly = 0.3;
constexpr double kCostsRecalled = 256;
/// A victim that must be pushed, or wait for the disk, should stay away this much longer.
constexpr float kPushFactor = 1.4;
constexpr float kWriteFactor = 8;
/// Any page that is not about to be used goes at this price, even alone.
constexpr double kHighestPrice = (2 + kMostRunCost) * kWriteFactor / PageClasses::kShortestExpected;

/// PageUse::mark of a resident page is a Reason, below a clock that counts arrivals. That ticks at
/// most two to this power times while as many come as memory holds.
constexpr unsigned kTickBits = 18;
constexpr unsigned kReasonBits = 2;
constexpr uint32_t kClockMask = PageUse::kMarkMask >> kReasonBits;

}  // namespace

Replacement::Replacement(Timers& timers, size_t memory_pages)
    : timers_(timers),
      classes_(memory_pages),
      tick_shift_(static_cast<unsigned>(std::bit_width(memory_pages >> kTickBits))),
      foresight_(Tuning{memory_pages}.scout_lead * 3 / 2) {}

void Replacement::set_residence(ResidenceId id, Residence* residence) {
  if (id >= residences_.size()) residences_.resize(id + 1);
  residences_[id] = residence;
  if (id == found_in_) found_.clear();
}

void Replacement::add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival) {
  PL_CHECK(use.resident == 0);
  returning_ = std::lerp(returning_, use.evicted, 1 / steady());
  if (use.evicted == 1) classes_.returned(use);
  list(residence, key, use, use.touched == 1 ? kForeseen : static_cast<Reason>(arrival));
  use.resident = 1;
  use.touched = 0;
  ++size_;
}

void Replacement::remove(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.resident == 1 && leaving_ >= use.leaving);
  leaving_ -= use.leaving;
  --size_;
  use.leaving == 1 ? classes_.evicted(use, timers_.now()) : regions_.remove(residence, key);
  use.resident = use.leaving = use.touched = 0;
}

void Replacement::keep(ResidenceId residence, uint64_t key, PageUse& use) {
  PL_CHECK(use.leaving == 1);
  use.leaving = 0;
  --leaving_;
  list(residence, key, use, kPrefetched);
}

void Replacement::foresee(PageUse& use) const {
  use.resident == 1 ? mark(use, kForeseen) : void(use.touched = 1);
}

void Replacement::mark(PageUse& use, Reason reason) const {
  use.mark = (arrivals_ >> tick_shift_ << kReasonBits | reason) & PageUse::kMarkMask;
}

void Replacement::list(ResidenceId residence, uint64_t key, PageUse& use, Reason reason) {
  ++arrivals_;
  mark(use, reason);
  regions_.add(residence, key);
}

inline size_t Replacement::age_of(const PageUse& use) const {
  const size_t ticks = ((arrivals_ >> tick_shift_) - (use.mark >> kReasonBits)) & kClockMask;
  return (std::max<size_t>(ticks, 1) - 1) << tick_shift_;
}

inline std::optional<unsigned> Replacement::generation_of(const PageUse& use) const {
  const std::array<size_t, kReasons> spared{
      std::min(size_ / kDemandedNewcomersPart, kMostDemandedNewcomers), size_ / kNewcomersPart,
      size_ / kNewcomersPart, foresight_};
  const size_t age = age_of(use);
  if (age <= spared[use.mark % (1U << kReasonBits)]) return std::nullopt;
  return PageClasses::generation_of(age, size_);
}

void Replacement::take_page(ResidenceId residence, uint64_t key, PageUse& use, Victims& victims) {
  use.leaving = 1;
  use.generation = PageClasses::generation_of(age_of(use), size_);
  ++leaving_;
  regions_.remove(residence, key);
  victims[residence].push_back(key);
}

size_t Replacement::take(size_t most, Victims& victims, bool disk_lags) {
  size_t taken = 0;
  while (taken < most && staying() > 0) {
    if (!found_.empty()) {
      const uint64_t key = found_.back().key;
      found_.pop_back();
      PageUse* use = residences_[found_in_]->use_of(key);
      if (use == nullptr || use->resident == 0 || use->leaving == 1 || use->touched == 1 ||
          !generation_of(*use)) {
        continue;
      }
      take_page(found_in_, key, *use, victims);
      ++taken;
    } else if (!may_look()) {
      break;
    } else if (spared_regions_ < regions_.size()) {
      if (returning_ >= kFewReturns || !find_oldest_region(disk_lags)) sweep_next(disk_lags);
    } else {
      spared_regions_ = 0;
      taken += take_oldest(most - taken, victims);
    }
  }
  follow_pace(taken);
  return taken;
}

// They are the oldest of a sample, which has all of a small tenant's pages.
size_t Replacement::take_oldest(size_t most, Victims& victims) {
  struct Page {
    auto operator<=>(const Page&) const = default;
    Duration youth;
    ptrdiff_t lateness;
    ResidenceId residence;
    uint64_t key;
  };
  const size_t wanted = std::max(kLooksForVictim * most, kMaxLookedAt / 8);
  std::vector<Page> sample;
  size_t left = regions_.size();
  for (; left > 0 && sample.size() < wanted && may_look(); --left) {
    const Regions::Region& region = regions_.next();
    region.for_each([&](uint64_t key) {
      const PageUse& use = *residences_[region.residence]->use_of(key);
      sample.push_back({-since(use.stamp, timers_.now()), -static_cast<ptrdiff_t>(age_of(use)),
                        region.residence, key});
      ++looked_;
    });
  }
  const size_t taken = std::min(most, left == 0 ? sample.size() : sample.size() / kLooksForVictim);
  const std::span oldest = std::span(sample).first(taken);
  std::ranges::partial_sort(sample, sample.begin() + std::ssize(oldest));
  for (const Page& page : oldest)
    take_page(page.residence, page.key, *residences_[page.residence]->use_of(page.key), victims);
  return taken;
}

bool Replacement::is_interrupted() const {
  return looked_at_ == timers_.now() && looked_ >= kMaxLookedAt;
}

bool Replacement::may_look() {
  if (std::exchange(looked_at_, timers_.now()) != timers_.now()) looked_ = 0;
  return looked_ < kMaxLookedAt;
}

// Nothing has been learnt yet, and by price any region would do as well as any other.
bool Replacement::find_oldest_region(bool disk_lags) {
  if (!takes_runs(regions_.at_hand())) return false;
  const Regions::Region* oldest = nullptr;
  double most = 0;
  for (size_t left = std::min(regions_.size(), kRegionsForOldest); left > 0; --left, ++looked_) {
    const Regions::Region& region = regions_.next();
    Residence& residence = *residences_[region.residence];
    const uint64_t key = region.any_page(mix(++sweeps_));
    const PageUse& use = *residence.use_of(key);
    if (use.touched == 1 || !goes_by_age(use)) continue;
    const bool waits = disk_lags && residence.cost_of(key) == Residence::Cost::write;
    const double age = static_cast<double>(age_of(use)) / (waits ? kWriteFactor : 1);
    if (age > most) std::tie(most, oldest) = std::pair(age, &region);
  }
  if (oldest == nullptr) return false;
  found_in_ = oldest->residence;
  look_at(*oldest);
  looked_ += found_.size();
  std::erase_if(found_, [&](const Candidate& page) {
    return !goes_by_age(*residences_[found_in_]->use_of(page.key));
  });
  line_up();
  return true;
}

bool Replacement::takes_runs(const Regions::Region& region) const {
  return residences_[region.residence]->runs_at(region.any_page(0)) != Residence::Runs::none;
}

bool Replacement::goes_by_age(const PageUse& use) const {
  return PageClasses::has_come_back(use) || use.mark % (1U << kReasonBits) == kFound
             ? age_of(use) > kTurnoversForReturned * size_
             : generation_of(use).has_value();
}

// A region may be most of a small tenant.
void Replacement::line_up() {
  found_.resize(std::min(found_.size(), size_ / kLooksForVictim + 1));
  std::ranges::reverse(found_);
}

double Replacement::steady() const {
  return static_cast<double>(std::clamp(size_ / kSteadyPart, kLeastSteady, kMostSteady));
}

void Replacement::sweep_next(bool disk_lags) {
  const Regions::Region& region = regions_.next();
  found_in_ = region.residence;
  Residence& residence = *residences_[found_in_];
  look_at(region);
  const size_t seen = found_.size();
  looked_ += seen;
  const auto is_spared = [](const Candidate& page) { return page.absence < 0; };
  spared_regions_ = std::ranges::all_of(found_, is_spared) ? spared_regions_ + 1 : 0;

  if (Candidate& tried = found_[mix(++sweeps_) % seen];
      sweeps_ % kSweepsForTrial == 0 && !is_spared(tried))
    tried.absence = static_cast<float>((2 + run_cost()) * kPushFactor / price_);
  const Residence::Runs runs = residence.runs_at(found_.front().key);
  narrow_down(runs);
  if (!found_.empty() && weigh_costs(residence, disk_lags)) narrow_down(runs);
  // Where runs gain nothing, the oldest few go. Holes side by side would pass for a stream.
  if (runs == Residence::Runs::none && found_.size() > seen / kSinglesPart + 1) {
    std::ranges::stable_sort(found_, std::greater(), [&](const Candidate& page) {
      return std::pair(page.absence, age_of(*residence.use_of(page.key)));
    });
    found_.resize(seen / kSinglesPart + 1);
  }
  line_up();
  const double lack =
      static_cast<double>(seen) / kLooksForVictim * (pace() < kHurriedPace ? 1 : 2) -
      static_cast<double>(found_.size());
  price_ = std::min(price_ * std::exp(lack / steady()), kHighestPrice);
}

// A page that has been seen in use is about to be used again. Zones are for those who take runs,
// since the others show their hits.
void Replacement::look_at(const Regions::Region& region) {
  Residence& residence = *residences_[region.residence];
  const bool has_zones = takes_runs(region);
  region.for_each([&](uint64_t key) {
    PageUse& use = *residence.use_of(key);
    if (has_zones) classes_.place(use, key);
    if (use.touched == 1) {
      if (age_of(use) > size_ / kOneUsesPart) PageClasses::promote(use);
      use.touched = 0;
      mark(use, kPrefetched);
    }
    const std::optional<unsigned> generation = generation_of(use);
    found_.push_back({key, generation ? classes_.expected_absence(use, *generation) : -1});
  });
}

// A run ends where it has earned the most, once it has lost more since than another run would cost.
void Replacement::narrow_down(Residence::Runs runs) {
  const double calls = runs == Residence::Runs::across_holes ? kCallsAcrossHoles : 1;
  const double cost = runs == Residence::Runs::none ? 0 : calls * run_cost();
  auto kept = found_.begin();
  auto first = kept;
  auto best_end = kept;
  double earned = 0;
  double best = 0;
  const auto end_run = [&](auto next) {
    while (best > cost && first != best_end) *kept++ = *first++;
    first = best_end = next;
    earned = best = 0;
  };
  for (auto page = found_.begin(); page != found_.end(); ++page) {
    if (page != first && page[-1].key + 1 != page->key && runs != Residence::Runs::across_holes)
      end_run(page);
    if (page != first)
      earned -= kHoleCost * cost * static_cast<double>(page->key - page[-1].key - 1);
    earned += price_ * page->absence - 1;
    if (earned > best) std::tie(best, best_end) = std::pair(earned, page + 1);
    if (page->absence < 0 || earned < std::max(best - cost, 0.0)) end_run(page + 1);
  }
  end_run(found_.end());
  found_.erase(kept, found_.end());
}

// Lenders with no room for a copy of every resident page still have those that came last.
bool Replacement::weigh_costs(Residence& residence, bool disk_lags) {
  using Cost = Residence::Cost;
  const Cost sample = residence.cost_of(found_[sweeps_ % found_.size()].key);
  const double weight = std::min(static_cast<double>(found_.size()) / kCostsRecalled, 1.0);
  pushed_ = std::lerp(pushed_, sample == Cost::push ? 1 : 0, weight);
  written_ = std::lerp(written_, sample == Cost::write ? 1 : 0, weight);
  if (pushed_ + (disk_lags ? written_ : 0) <= kOftenCostly) return false;
  for (Candidate& page : found_) {
    const Cost cost = residence.cost_of(page.key);
    if (cost != Cost::nothing)
      page.absence /= cost == Cost::write && disk_lags ? kWriteFactor : kPushFactor;
  }
  return true;
}

void Replacement::follow_pace(size_t taken) {
  taken_since_paced_ += taken;
  const std::chrono::duration<double> passed = timers_.now() - paced_at_;
  if (passed < kPaceInterval) return;
  pace_ = static_cast<double>(std::exchange(taken_since_paced_, 0)) / passed.count();
  paced_at_ = timers_.now();
}

double Replacement::pace() const {
  return timers_.now() - paced_at_ < 2 * kPaceInterval ? pace_ : 0;
}

double Replacement::run_cost() const {
  return std::clamp(pace() / kVictimsForCost, kLeastRunCost, kMostRunCost);
}

}  // namespace pagelend
