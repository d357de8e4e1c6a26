#pragma once

#include <bit>

#include "heap/paging/loader.h"
#include "heap/shards/creditor.h"
#include "heap/shards/offering.h"
#include "heap/shards/shard_host.h"

namespace pagelend::pager {

/// One process's shards as the loop sees them: it makes them rest and go on, gives them orders and
/// credit, and enters their news in the tables. Shards decides when.
class Crew {
 public:
  /// What has happened since it was last asked.
  struct Tally {
    size_t arrived = 0;
    /// Faults that a shard could never have served.
    size_t handed_back = 0;
    Duration worked{};
  };
  /// What the loop has heard, and may act on only outside of a change.
  struct Faults {
    std::vector<PageMissed> missed;
    std::vector<Fault> handed_back;
  };

  /// It has no shard yet. `rung` is as in ShardHost.
  Crew(Timers& timers, Quota& quota, AddressSpace& space, ProcessMemory& memory, Loader& loader,
       const ShardHost& host, std::function<void()> rung);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  ShardCommons& commons() { return *commons_; }
  Creditor& creditor() { return creditor_; }
  /// How many shards have lanes.
  size_t size() const { return size_; }
  /// Gets this many in all, as far as the node can spare them now.
  void hire(size_t shards);
  /// The size that `resume` would give it for this many.
  size_t size_for(size_t shards) const { return std::bit_floor(std::min(shards, drivers_.size())); }
  bool is_running() const { return stage_ == Stage::running; }
  bool is_resting() const { return stage_ == Stage::resting; }
  /// Whether one has missed several heartbeats.
  bool has_laggard();
  Tally take_tally();
  bool has_stale_sources() { return offering_.has_stale_sources(); }

  /// The loop reads the lanes from now on. True once all shards rest and have been heard. Otherwise
  /// one will ring.
  [[nodiscard]] bool rest();
  /// While they rest. Deals the lanes to this many, or as many as can be had, and lets them go on
  /// unless the lanes cannot be lent just now.
  void resume(size_t shards);
  /// While they do not run. The loop serves all that they had begun.
  void take_work_back();

  /// Enters what has arrived in the tables, and does nothing else to the process.
  void hear();
  /// Whether they must rest for an event.
  bool take_event();
  /// These two are for the rest of what has been heard.
  void fetch_declined();
  Faults take_faults() { return std::exchange(faults_, {}); }

  /// Brings what `take` reads of these pages into the processor's cache.
  void expect(std::span<const uintptr_t> addresses) const;
  /// For the loader, before it starts on an absent page. True if a shard has the page in hand, and
  /// news will follow. Otherwise none will install it.
  bool take(PageRef page, bool is_awaited, bool is_written);
  /// The entry of a page that it has taken.
  Offers::Entry entry_of(PageRef page) const { return commons_->offers.find(page.range().start); }

 private:
  enum class Stage : uint8_t { running, stopping, resting };

  std::span<const std::unique_ptr<ShardDriver>> active() const {
    return std::span(drivers_).first(size_);
  }
  void deal(size_t shards);
  void hear(ShardDesk& desk);
  void tell_sets();
  void enter(const PageEnded& ended, PageRef page, ShardDesk& desk);
  void count_bytes();

  Timers& timers_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  const ShardHost& host_;
  std::function<void()> rung_;
  std::shared_ptr<ShardCommons> commons_ = std::make_shared<ShardCommons>();
  Offering offering_;
  Creditor creditor_;
  std::vector<std::unique_ptr<ShardDriver>> drivers_;
  size_t size_ = 0;
  Stage stage_ = Stage::resting;
  /// The last in which their work was taken back, or `running` if it has not been since.
  Stage taken_back_in_ = Stage::resting;
  Time woke_all_at_{};
  bool is_hearing_ = false;
  Tally tally_;
  size_t offered_chunks_ = 0;
  Duration worked_before_{};
  size_t counted_bytes_ = 0;
  Faults faults_;
  /// The keys of pages that the loop may have ordered in vain.
  std::vector<uint64_t> declined_;
  /// These are of the news that is being heard.
  std::vector<PageEnded> ended_;
  std::vector<uint64_t> addresses_;
  std::vector<ShardFetch> fetches_;
  /// A bit for each shard whose orders have yet to be published.
  uint32_t ordered_ = 0;
  Timer publish_;
};

}  // namespace pagelend::pager
