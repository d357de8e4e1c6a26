#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/timers.h"
#include "core/memory/page_classes.h"
#include "core/memory/page_queue.h"
#include "core/memory/residence.h"

namespace pagelend {

/// The replacement policy for one tenant's resident pages: it says which of them go, when it is
/// told how many.
class Replacement {
 public:
  using Victims = std::map<ResidenceId, std::vector<uint64_t>>;

  /// `memory_pages` is the most that the tenant can have.
  Replacement(Timers& timers, size_t memory_pages);

  /// Null for one that has gone. Its entries stay behind, and its id may pass to another tenant.
  void set_residence(ResidenceId id, Residence* residence);

  size_t size() const { return size_; }
  /// Victims that have been neither removed nor kept.
  size_t leaving() const { return leaving_; }
  size_t staying() const { return size_ - leaving_; }
  const PageClasses& classes() const { return classes_; }

  void add(ResidenceId residence, uint64_t key, PageUse& use);
  void remove(PageUse& use);
  void keep(ResidenceId residence, uint64_t key, PageUse& use);
  /// The page stays until over Tuning::scout_lead more have come, unless no other can go. For one
  /// that is not resident, that starts with its arrival.
  void foresee(PageUse& use) const;

  /// These add up to `most` victims and give their number. The second goes by age alone.
  /// While `disk_lags`, pages that need no write may go first.
  size_t take(size_t most, Victims& victims, bool disk_lags = false);
  size_t take_oldest(size_t most, Victims& victims);
  /// The search has had its part of this turn of the loop, and finds nothing until the next.
  bool is_interrupted() const;

 private:
  using Entry = PageQueue::Entry;

  void enqueue(ResidenceId residence, uint64_t key, PageUse& use);
  PageUse* use_of(Entry entry) const;
  void expect_upcoming(const PageQueue& queue) const;
  void sweep();
  std::optional<Entry> next_victim(bool oldest);
  /// These two add victims, with those of their neighbours that may go too, and give their number.
  size_t take_run(Entry victim, PageClasses::Way way, size_t most, Victims& victims);
  size_t take_lent(size_t most, Victims& victims);
  bool take_as(PageClasses::Way way, Residence& residence, uint64_t key);
  bool may_look();
  /// Empty unless the page may go in that way.
  std::optional<PageUse> as_victim(PageClasses::Way way, const PageUse* use) const;
  /// Counts arrivals, coarsely. This is what it will show after `later` more.
  uint32_t clock(size_t later) const;
  bool is_about_to_be_used(const PageUse& use) const;

  Timers& timers_;
  /// By id. Null for those of other tenants.
  std::vector<Residence*> residences_;
  /// Every page waits here first, so that it is used before it can be evicted.
  PageQueue newcomers_;
  PageClasses classes_;
  PageClasses::Each<PageQueue> queues_;
  size_t entries_ = 0;
  /// Stale entries that are not worth a sweep.
  size_t stale_allowance_;
  unsigned tick_shift_;
  size_t foresight_;
  uint64_t last_ticket_ = 0;
  size_t size_ = 0;
  size_t leaving_ = 0;
  /// The entries that the search for victims has looked at, at that instant.
  Time looked_at_{};
  size_t looked_ = 0;
  /// The share of the chosen victims that were clean and had to be pushed.
  double pushed_ = 0;
  /// And that of those that had to be written.
  double written_ = 0;
};

}  // namespace pagelend
