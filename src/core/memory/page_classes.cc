#include "core/memory/page_classes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>

namespace pagelend {
namespace {

// Absences are in memories: 1 is as many evictions as the node has frames.
constexpr double kFirstAbsence = 1.0 / 10;
constexpr double kLongestAbsence = 2;
/// The weight of a page's latest absence in its mean.
constexpr double kLatest = 0.15;
/// A victim that stays away for much longer than this is as good as one that never returns.
constexpr double kHorizon = 0.25;
/// What happened much longer ago than this is forgotten.
constexpr double kRecall = 0.25;
/// A class without evidence counts as having seen this many returns, at the rate that its name
/// says. Its neighbours start from the rate of its oldest pages.
constexpr double kPriorReturns = 0.5;
/// Other things being equal, a newer page is likelier to be in use.
constexpr double kNewestWeight = 0.5;
/// Cheap victims may return this much sooner than others, which is about the rates' noise.
constexpr double kCheapVictimsRate = 1.25;
/// The same while all misses are foreseen. Nobody waits for those, but each run of victims still
/// interrupts every thread that runs.
constexpr double kForeseenNeighboursRate = 2.5;
constexpr double kReturnsRecalled = 256;
constexpr double kLeastWeight = 1.0 / 4096;
constexpr size_t kReviewsInMemory = 256;

// Heat is the logarithm of the mean absence: 1 at the longest, and this much more for each halving.
constexpr unsigned kHeatInClass = 16;
constexpr unsigned kMaxHeat = 255;

double absence_of(unsigned heat) {
  return heat == 0 ? kFirstAbsence : kLongestAbsence * std::exp2((1.0 - heat) / kHeatInClass);
}

uint8_t heat_of(double absence) {
  const double heat = 1.5 + kHeatInClass * std::log2(kLongestAbsence / absence);
  return static_cast<uint8_t>(std::clamp<double>(heat, 1, kMaxHeat));
}

}  // namespace

PageClasses::PageClasses(size_t memory_pages)
    : memory_(static_cast<double>(memory_pages)),
      mark_shift_(static_cast<unsigned>(std::bit_width(memory_pages >> 14U))),
      evictions_in_review_(std::max<size_t>(memory_pages / kReviewsInMemory, 1)),
      victims_in_turn_(std::clamp<size_t>(memory_pages / 256, 1, kRunPages)) {}

size_t PageClasses::class_of(const PageUse& use) {
  if (use.heat == 0) return 0;
  return std::clamp<size_t>((use.heat - 1U) / kHeatInClass, 1, kCount - 1);
}

PageClasses::Source PageClasses::choose(const Each<size_t>& pages) {
  if (turn_left_ == 0 || pages[turn_ / 2] == 0) {
    turn_ = next_turn(pages);
    turn_left_ = victims_in_turn_;
  }
  --turn_left_;
  return {turn_ / 2, turn_ % 2 == 1 ? newest : oldest};
}

size_t PageClasses::next_turn(const Each<size_t>& pages) {
  double heaviest = 0;
  for (size_t i = 0; i < kChosen; ++i) {
    if (pages[i / 2] > 0) heaviest = std::max(heaviest, records_[i].weight);
  }
  const auto share = [&](size_t i) {
    return static_cast<double>(pages[i / 2]) *
           std::max(records_[i].weight, heaviest * kLeastWeight);
  };
  double total = 0;
  for (size_t i = 0; i < kChosen; ++i) total += share(i);
  std::optional<size_t> chosen;
  for (size_t i = 0; i < kChosen; ++i) {
    records_[i].owed = pages[i / 2] == 0 ? 0 : records_[i].owed + share(i) / total;
    if (pages[i / 2] > 0 && (!chosen || records_[i].owed > records_[*chosen].owed)) chosen = i;
  }
  records_[*chosen].owed -= 1;
  return *chosen;
}

bool PageClasses::may_go(const PageUse& use, Way way) const {
  const double most =
      std::lerp(kCheapVictimsRate, kForeseenNeighboursRate, way == neighbour ? foreseen_ : 0);
  return records_[source_of(use, way)].rate <= most * usual_rates_.at(way - neighbour);
}

void PageClasses::evicted(PageUse& use, Time now) {
  if (evictions_ % evictions_in_review_ == 0) review(now);
  use.evicted = 1;
  use.mark = (++evictions_ >> mark_shift_) & PageUse::kMarkMask;
  records_[source_of(use, use.way)].away += 1;
}

double PageClasses::absence(const PageUse& use) const {
  const uint64_t marks = ((evictions_ >> mark_shift_) - use.mark) & PageUse::kMarkMask;
  return static_cast<double>((marks << mark_shift_) + 1) / memory_;
}

void PageClasses::returned(PageUse& use, bool was_foreseen) {
  foreseen_ += ((was_foreseen ? 1 : 0) - foreseen_) / kReturnsRecalled;
  const double away = absence(use);
  const double counts_for = std::exp(-away / kHorizon);
  Record& record = records_[source_of(use, use.way)];
  record.away -= counts_for;
  record.returns += counts_for;
  use.evicted = 0;
  use.heat = heat_of(std::lerp(absence_of(use.heat), std::min(away, kLongestAbsence), kLatest));
}

void PageClasses::promote(PageUse& use) {
  use.heat = heat_of(use.heat == 0 ? 1.0 / 3 : absence_of(use.heat) / 2);
}

Duration PageClasses::usual_absence(const PageUse& use) const {
  return time_for(std::min(1 / records_[source_of(use, use.way)].rate, kLongestAbsence));
}

Duration PageClasses::time_for(double memories) const {
  const double seconds = seconds_an_eviction_ * memory_ * memories;
  return Duration(static_cast<int64_t>(std::min(seconds, 1e6) * 1e9));
}

// Lent pages get the benefit of the doubt, since no other source would show how they fare.
double PageClasses::prior_of(size_t source) const {
  if (source < kChosen) return 1U << source / 2;
  if (source / kCount == neighbour) return records_[2 * (source % kCount)].rate;
  return std::max(usual_rates_.back(), 1 / kLongestAbsence);
}

void PageClasses::review(Time now) {
  const double step = static_cast<double>(evictions_in_review_) / memory_;
  const double recalled = std::exp(-step / kRecall);
  const double in_sight = std::exp(-step / kHorizon);
  double returns = 0;
  double time_away = 0;
  for (size_t i = 0; i < records_.size(); ++i) {
    if (i >= kChosen && i % kCount == 0) {
      usual_rates_.at(i / kCount - neighbour) = time_away > 0 ? returns / time_away : 0;
    }
    Record& record = records_[i];
    record.time_away = record.time_away * recalled + step * std::max(record.away, 0.0);
    record.returns *= recalled;
    record.away *= in_sight;
    const double prior = prior_of(i);
    record.rate = (record.returns + kPriorReturns) / (record.time_away + kPriorReturns / prior);
    returns += record.returns;
    time_away += record.time_away;
    record.weight = (i % 2 == 0 ? 1 : kNewestWeight) / (record.rate * record.rate);
  }
  if (const Time last = std::exchange(reviewed_, now); last != kNever) {
    const double seconds = std::chrono::duration<double>(now - last).count() / (step * memory_);
    seconds_an_eviction_ = std::lerp(seconds, seconds_an_eviction_, recalled);
  }
}

}  // namespace pagelend
