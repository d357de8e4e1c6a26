#pragma once

#include <array>

#include "core/base/types.h"
#include "core/memory/page_use.h"

namespace pagelend {

/// Learns which pages to keep from faults alone, since the pager sees no hits.
///
/// Pages fall into classes by how soon they came back after their evictions. A class has two
/// sources of victims: its oldest pages, and its newest, which is what suits a loop. Each source
/// has a measured rate at which its victims return, and gives victims in inverse proportion to the
/// square of that rate. Every source gives a few, so one whose pages have gone cold is found out.
/// A victim's neighbours are a third source, and new pages that a lender still has are a fourth.
/// Those two cost less to evict, and are used for as long as they are no worse than the others.
/// Time is counted in evictions.
class PageClasses {
 public:
  /// Class 0 has the pages that never came back, and each class after 1 returns twice as soon.
  static constexpr size_t kCount = 8;
  template <class T>
  using Each = std::array<T, kCount>;

  explicit PageClasses(size_t memory_pages);

  static size_t class_of(const PageUse& use);

  enum Way : uint8_t { oldest, newest, neighbour, lent };
  struct Source {
    size_t page_class = 0;
    Way way = oldest;
  };
  /// Where the next victim comes from, given how many pages each class has. Not all have none.
  Source choose(const Each<size_t>& pages);

  /// Whether pages like this one, taken as a `neighbour` or as `lent`, stay away about as long as
  /// other victims.
  bool may_go(const PageUse& use, Way way) const;

  void evicted(PageUse& use, Time now);
  /// How long an evicted page has been away, in memories.
  double absence(const PageUse& use) const;
  /// An evicted page is resident again.
  void returned(PageUse& use, bool was_foreseen);
  /// The page was seen in use before its turn came, which raises it a class.
  static void promote(PageUse& use);

  /// How long victims like this page have lately stayed away.
  Duration usual_absence(const PageUse& use) const;
  /// How long it has lately taken to evict this part of memory.
  Duration time_for(double memories) const;

 private:
  /// Each sum fades, and a victim counts for less the longer it is away.
  struct Record {
    double away = 0;
    double time_away = 0;
    double returns = 0;
    /// Returns for each victim and unit of time.
    double rate = 1;
    double weight = 1;
    /// Victims that it owes.
    double owed = 0;
  };

  static constexpr size_t kChosen = 2 * kCount;

  static size_t source_of(const PageUse& use, unsigned way) {
    return way >= neighbour ? way * kCount + class_of(use) : 2 * class_of(use) + way;
  }
  size_t next_turn(const Each<size_t>& pages);
  double prior_of(size_t source) const;
  void review(Time now);

  double memory_;
  /// PageUse::mark counts evictions in units of two to this power.
  unsigned mark_shift_;
  uint64_t evictions_in_review_;
  /// A source gives several victims in a row, which keeps neighbours together.
  size_t victims_in_turn_;
  size_t turn_ = 0;
  size_t turn_left_ = 0;
  uint64_t evictions_ = 0;
  Time reviewed_ = kNever;
  double seconds_an_eviction_ = 0;
  /// The share of recent returns that were.
  double foreseen_ = 0;
  /// For the oldest and the newest end of each class, in turn, and then for each further way.
  std::array<Record, kChosen + 2 * kCount> records_;
  /// What neighbours and lent pages are compared with: the rate of all earlier ways together.
  std::array<double, 2> usual_rates_{};
};

}  // namespace pagelend
