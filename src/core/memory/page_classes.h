#pragma once

#include <algorithm>
#include <array>

#include "core/base/types.h"
#include "core/memory/page_use.h"

namespace pagelend {

/// Learns how long a victim would stay away from faults alone, since the pager sees no hits.
///
/// Pages fall into classes by how soon they came back after their evictions, and within a class
/// into generations by how long they have been resident. In a loop the youngest are the best
/// victims. Each generation of each class has a measured rate at which its victims return. Time is
/// counted in evictions, and given in memories: 1 is as many as the node has frames.
///
/// Pages that never came back have no history of their own, so each zone of keys is measured too.
/// That tells a table in use from one that was only filled.
class PageClasses {
 public:
  explicit PageClasses(size_t memory_pages);

  /// Of a page after which `age` others have come, among `pages`.
  static unsigned generation_of(size_t age, size_t pages) {
    return (age >= pages / 8 ? 1 : 0) + (age >= pages / 2 ? 1 : 0) + (age >= 2 * pages ? 1 : 0);
  }
  static constexpr double kShortestExpected = 1.0 / 1024;
  float expected_absence(const PageUse& use, unsigned generation) const {
    return absences_[kind_of(use, generation)];
  }

  static bool has_come_back(const PageUse& use) { return use.heat != 0 && use.heat < kFirstZone; }
  /// Notes a resident page's zone.
  void place(PageUse& use, uint64_t key) const;
  void evicted(PageUse& use, Time now);
  /// How long an evicted page has been away.
  double absence(const PageUse& use) const;
  /// An evicted page is resident again.
  void returned(PageUse& use);
  /// The page was seen in use before its turn came, which raises it a class.
  static void promote(PageUse& use);

  /// How long victims like this page have lately stayed away.
  Duration usual_absence(const PageUse& use) const;

  /// Heat is the logarithm of the mean absence: 1 at the longest, and this much more for each half.
  static constexpr unsigned kHeatInClass = 16;

 private:
  /// Class 0 has the pages that never came back, and each class after 1 returns twice as soon.
  static constexpr size_t kClasses = 8;
  static constexpr size_t kGenerations = 4;
  /// A page of class 0 keeps its zone in PageUse::heat, beyond the real heats.
  static constexpr size_t kZones = 32;
  static constexpr unsigned kFirstZone = 256 - kZones;
  static constexpr size_t kKinds = (kClasses + kZones) * kGenerations;

  /// Each sum fades, and a victim counts for less the longer it is away.
  struct Record {
    double away = 0;
    double time_away = 0;
    double returns = 0;
  };

  static size_t kind_of(const PageUse& use, unsigned generation) {
    if (use.heat == 0) return generation;
    if (use.heat >= kFirstZone)
      return (kClasses + use.heat - kFirstZone) * kGenerations + generation;
    return std::clamp<size_t>((use.heat - 1U) / kHeatInClass, 1, kClasses - 1) * kGenerations +
           generation;
  }
  void count(const PageUse& use, double away, double returns);
  void review(Time now);

  double memory_;
  /// PageUse::mark counts evictions in units of two to this power.
  unsigned mark_shift_;
  uint64_t zone_pages_;
  uint64_t evictions_in_review_;
  uint64_t evictions_ = 0;
  Time reviewed_ = kNever;
  double seconds_an_eviction_ = 0;
  std::array<Record, kKinds> records_;
  std::array<float, kKinds> absences_{};
};

}  // namespace pagelend
