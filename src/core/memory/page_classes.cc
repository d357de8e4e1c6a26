#include "core/memory/page_classes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace pagelend {
namespace {

constexpr double kFirstAbsence = 1.0 / 10;
constexpr double kLongestAbsence = 2;
/// The weight of a page's latest absence in its mean.
constexpr double kLatest = 0.4;
/// A victim that stays away for much longer than this is as good as one that never returns.
constexpr double kHorizon = 0.35;
/// What happened much longer ago than this is forgotten.
constexpr double kRecall = 0.25;
/// Each counts as having seen this many returns, at the rate that its class's name says.
constexpr double kPriorReturns = 0.15;
/// Other things being equal, a page that is a generation younger is back this much sooner.
constexpr double kYounger = 0.9;
constexpr double kYouth[] = {kYounger * kYounger * kYounger, kYounger* kYounger, kYounger, 1};
/// More would only tell which kind of page has given the most victims.
constexpr double kLongestExpected = 16;
constexpr size_t kReviewsInMemory = 256;
constexpr size_t kZonesInMemory = 16;
constexpr size_t kLeastZonePages = 128;
/// A zone counts as having seen this many returns, at the rate of all zones together.
constexpr double kZonesPriorReturns = 16;

constexpr unsigned kHeatInClass = PageClasses::kHeatInClass;
constexpr unsigned kMaxHeat = 223;

double absence_of(unsigned heat) {
  return kLongestAbsence * std::exp2((1.0 - heat) / kHeatInClass);
}

uint8_t heat_of(double absence) {
  const double heat = 1.5 + kHeatInClass * std::log2(kLongestAbsence / absence);
  return static_cast<uint8_t>(std::clamp<double>(heat, 1, kMaxHeat));
}

}  // namespace

PageClasses::PageClasses(size_t memory_pages)
    : memory_(static_cast<double>(memory_pages)),
      mark_shift_(static_cast<unsigned>(std::bit_width(memory_pages >> 14U))),
      zone_pages_(std::max<size_t>(memory_pages / kZonesInMemory, kLeastZonePages)),
      evictions_in_review_(std::max<size_t>(memory_pages / kReviewsInMemory, 1)) {
  static_assert(kMaxHeat < kFirstZone);
  review(kNever);
}

void PageClasses::place(PageUse& use, uint64_t key) const {
  if (!has_come_back(use)) use.heat = kFirstZone + key / zone_pages_ % kZones;
}

void PageClasses::count(const PageUse& use, double away, double returns) {
  const auto add_to = [&](Record& record) {
    record.away += away;
    record.returns += returns;
  };
  add_to(records_[kind_of(use, use.generation)]);
  if (use.heat >= kFirstZone) add_to(records_[use.generation]);
}

void PageClasses::evicted(PageUse& use, Time now) {
  if (evictions_ % evictions_in_review_ == 0) review(now);
  use.evicted = 1;
  use.mark = (++evictions_ >> mark_shift_) & PageUse::kMarkMask;
  count(use, 1, 0);
}

double PageClasses::absence(const PageUse& use) const {
  const uint64_t marks = ((evictions_ >> mark_shift_) - use.mark) & PageUse::kMarkMask;
  return static_cast<double>((marks << mark_shift_) + 1) / memory_;
}

void PageClasses::returned(PageUse& use) {
  const double away = absence(use);
  const double counts_for = std::exp(-away / kHorizon);
  count(use, -counts_for, counts_for);
  use.evicted = 0;
  const double usual = has_come_back(use) ? absence_of(use.heat) : kFirstAbsence;
  use.heat = heat_of(std::lerp(usual, std::min(away, kLongestAbsence), kLatest));
}

void PageClasses::promote(PageUse& use) {
  use.heat = heat_of(has_come_back(use) ? absence_of(use.heat) / 2 : 1.0 / 3);
}

Duration PageClasses::usual_absence(const PageUse& use) const {
  const double memories = std::min<double>(expected_absence(use, use.generation), kLongestAbsence);
  const double seconds = seconds_an_eviction_ * memory_ * memories;
  return Duration(static_cast<int64_t>(std::min(seconds, 1e6) * 1e9));
}

void PageClasses::review(Time now) {
  const double step = static_cast<double>(evictions_in_review_) / memory_;
  const double recalled = std::exp(-step / kRecall);
  const double in_sight = std::exp(-step / kHorizon);
  for (size_t i = 0; i < kKinds; ++i) {
    const double youth = kYouth[i % kGenerations];
    Record& record = records_[i];
    record.time_away = record.time_away * recalled + step * std::max(record.away, 0.0);
    record.returns *= recalled;
    record.away *= in_sight;
    const bool is_zone = i >= kClasses * kGenerations;
    const double prior = is_zone ? absences_[i % kGenerations] : youth / (1U << i / kGenerations);
    const double returns = is_zone ? kZonesPriorReturns : kPriorReturns;
    const double absence = (record.time_away + returns * prior) / (record.returns + returns);
    absences_[i] =
        static_cast<float>(std::clamp(absence, kShortestExpected, youth * kLongestExpected));
  }
  if (const Time last = std::exchange(reviewed_, now); last != kNever) {
    const double seconds = std::chrono::duration<double>(now - last).count() / (step * memory_);
    seconds_an_eviction_ = std::lerp(seconds, seconds_an_eviction_, recalled);
  }
}

}  // namespace pagelend
