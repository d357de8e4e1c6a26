#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/timers.h"
#include "core/memory/page_classes.h"
#include "core/memory/regions.h"

namespace pagelend {

/// The replacement policy for one tenant's resident pages: it says which of them go, when it is
/// told how many.
///
/// A hand sweeps one region after another, and takes the runs of pages whose eviction pays. It
/// counts in misses. A victim costs one, and earns the price of memory for as long as it is
/// expected to stay away. Each run costs something too. The price rises and falls so that the hand
/// takes a fixed part of what it sees. While hardly any victim returns, the oldest regions go
/// of those that it saw come. See journal/decisions/sweeps.md.
class Replacement {
 public:
  using Victims = std::map<ResidenceId, std::vector<uint64_t>>;
  /// A page is `found` if it was resident before, where nobody saw it come.
  enum class Arrival : uint8_t { demanded, prefetched, found };

  /// `memory_pages` is the most that the tenant can have.
  Replacement(Timers& timers, size_t memory_pages);

  /// Null for one that has gone, after its pages have.
  void set_residence(ResidenceId id, Residence* residence);

  size_t size() const { return size_; }
  /// Victims that have been neither removed nor kept.
  size_t leaving() const { return leaving_; }
  size_t staying() const { return size_ - leaving_; }
  /// The victims that it has lately been giving in a second.
  double pace() const;
  const PageClasses& classes() const { return classes_; }

  void add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival);
  void remove(ResidenceId residence, uint64_t key, PageUse& use);
  void keep(ResidenceId residence, uint64_t key, PageUse& use);
  /// The page stays until over Tuning::scout_lead more have come, unless no other can go. For one
  /// that is not resident, that starts with its arrival.
  void foresee(PageUse& use) const;

  /// These add up to `most` victims and give their number. The second goes by age alone.
  /// While `disk_lags`, pages that need no write go first.
  size_t take(size_t most, Victims& victims, bool disk_lags = false);
  size_t take_oldest(size_t most, Victims& victims);
  /// The search has had its part of this turn of the loop, and finds nothing until the next.
  bool is_interrupted() const;

 private:
  /// Why a page is about to be used, if it has just come. The first are those of Arrival.
  enum Reason : uint8_t { kDemanded, kPrefetched, kFound, kForeseen, kReasons };
  struct Candidate {
    uint64_t key;
    /// In memories. It is negative for a page that is about to be used.
    float absence;
  };

  void mark(PageUse& use, Reason reason) const;
  void list(ResidenceId residence, uint64_t key, PageUse& use, Reason reason);
  /// The pages that have come since its mark, rounded down.
  size_t age_of(const PageUse& use) const;
  /// Empty for a page that is about to be used.
  std::optional<unsigned> generation_of(const PageUse& use) const;
  void take_page(ResidenceId residence, uint64_t key, PageUse& use, Victims& victims);
  bool may_look();
  /// False if it leaves the choice to a sweep.
  bool find_oldest_region(bool disk_lags);
  bool takes_runs(const Regions::Region& region) const;
  bool goes_by_age(const PageUse& use) const;
  void line_up();
  /// The pages over which a change is smoothed.
  double steady() const;
  void sweep_next(bool disk_lags);
  void look_at(const Regions::Region& region);
  void narrow_down(Residence::Runs runs);
  /// False unless many candidates cost more than others.
  bool weigh_costs(Residence& residence, bool disk_lags);
  void follow_pace(size_t taken);
  /// In misses.
  double run_cost() const;

  Timers& timers_;
  /// By id. Null for those of other tenants.
  std::vector<Residence*> residences_;
  Regions regions_;
  PageClasses classes_;
  unsigned tick_shift_;
  size_t foresight_;
  uint64_t arrivals_ = 0;
  size_t size_ = 0;
  size_t leaving_ = 0;
  /// The misses that a page's memory is worth, while as many pages are evicted as memory holds.
  double price_ = 1;
  /// The share of the latest arrivals that had been evicted.
  double returning_ = 0;
  double pace_ = 0;
  Time paced_at_{};
  size_t taken_since_paced_ = 0;
  /// What the last sweep has found and no call has taken yet, last first.
  std::vector<Candidate> found_;
  ResidenceId found_in_ = 0;
  uint64_t sweeps_ = 0;
  /// Regions in a row whose pages were all about to be used.
  size_t spared_regions_ = 0;
  /// The pages that the search for victims has looked at, at that instant.
  Time looked_at_{};
  size_t looked_ = 0;
  /// The share of the pages found that were clean and had to be pushed.
  double pushed_ = 0;
  /// And that of those that had to be written.
  double written_ = 0;
};

}  // namespace pagelend
