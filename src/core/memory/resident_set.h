#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/age_counter.h"
#include "core/base/context.h"
#include "core/memory/memory.h"
#include "core/memory/page_classes.h"
#include "core/memory/page_queue.h"

namespace pagelend {

/// Somewhere that pages are resident: a job's address space or a volume's cache. It names its pages
/// by keys of at most 40 bits.
class Residence {
 public:
  virtual ~Residence() = default;

  /// Null if there is no such page any more.
  virtual PageUse* use_of(uint64_t key) = 0;

  /// Starts evicting. Each page is answered, now or later, by ResidentSet::remove or ::keep.
  virtual void evict(std::span<const uint64_t> keys) = 0;

  /// Up to this many pages with consecutive keys cost little more to evict than one. If it is
  /// over one, `use_of` is asked for keys that never were.
  virtual size_t longest_run() const { return 1; }

  /// What evicting this resident page would take.
  enum class Cost : uint8_t { nothing, push, write };
  virtual Cost cost_of(uint64_t /*key*/) { return Cost::write; }
};

/// The ages of a node's own resident pages, and the choice of victims. It evicts a little ahead of
/// need, in batches, from the end of a batch of events and never from within one of its calls.
/// It does not charge or release memory: the residence does.
class ResidentSet {
 public:
  using ResidenceId = uint16_t;
  enum class Arrival : uint8_t { demanded, prefetched };

  ResidentSet(Context& context, Memory& memory);

  ResidenceId attach(Residence& residence);
  /// The residence has removed its pages first.
  void detach(ResidenceId residence);

  void add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival);
  /// The resident page was seen in use.
  void touch(PageUse& use);
  /// The page is no longer resident, whether it was evicted or unmapped.
  void remove(PageUse& use);
  /// The victim could not be evicted, and stays.
  void keep(ResidenceId residence, uint64_t key, PageUse& use);
  /// The time since the page was last used, estimated from what faults tell.
  Age age(const PageUse& use) const;

  /// Whether the page was a victim, and a 32nd of memory has not been evicted since.
  bool has_just_left(const PageUse& use) const {
    return use.evicted == 1 && classes_.absence(use) < 1.0 / 32;
  }

  size_t size() const { return size_; }
  /// Resident pages by the time since they were last known to be used. Costs no scan.
  AgeHistogram ages() const { return ages_.histogram(context_.now()); }
  /// The ages at which pages, resident or evicted, were used again, counted since the node started.
  const AgeHistogram& reuse() const { return reuse_; }

  /// Evicts about this many more pages than own demand calls for, to make room for guests.
  void shed(size_t pages);

  /// Evicts up to this many pages, at once, of those residences alone. Gives how many it found
  /// among the next few victims. For a job that has a cap of its own.
  size_t evict_among(std::span<const ResidenceId> residences, size_t pages);

  /// Keeps this much more room than usual, for bulk reads. Negative to undo.
  void add_headroom(ptrdiff_t pages);
  /// This many more charged pages are neither in this set nor on their way out, so that others must
  /// go in their place. Negative to undo.
  void add_fixed(ptrdiff_t pages);

 private:
  using Entry = PageQueue::Entry;
  using Victims = std::map<ResidenceId, std::vector<uint64_t>>;

  void count_reuse(const PageUse& use);
  void stamp(PageUse& use);
  void enqueue(ResidenceId residence, uint64_t key, PageUse& use);
  PageUse* use_of(Entry entry) const;
  void sweep();
  std::optional<Entry> next_victim(bool oldest);
  /// These two add victims, with those of their neighbours that may go too, and give their number.
  size_t take_run(Entry victim, PageClasses::Way way, size_t most, Victims& victims);
  size_t take_lent(size_t most, Victims& victims);
  bool take_as(PageClasses::Way way, Residence& residence, uint64_t key);
  bool may_look();
  size_t shortfall() const;
  bool pressed() const;
  void unblock();
  void evict_ahead();

  Context& context_;
  Memory& memory_;
  std::vector<Residence*> residences_;
  /// Every page waits here first, so that it is used before it can be evicted.
  PageQueue newcomers_;
  PageClasses classes_;
  PageClasses::Each<PageQueue> queues_;
  size_t entries_ = 0;
  uint32_t last_ticket_ = 0;
  AgeCounter ages_;
  AgeHistogram reuse_;
  size_t size_ = 0;
  /// The last eviction, and the pages that have arrived since.
  Time evicted_at_{};
  size_t arrivals_ = 0;
  /// The entries that the search for victims has looked at, at that instant.
  Time looked_at_{};
  size_t looked_ = 0;
  /// The share of the chosen victims that were clean and had to be pushed.
  double pushed_ = 0;
  size_t to_shed_ = 0;
  size_t leaving_ = 0;
  size_t fixed_ = 0;
  size_t batch_;
  size_t headroom_;
  Timer evict_;
  Timer unblock_;
};

}  // namespace pagelend
