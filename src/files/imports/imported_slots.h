#pragma once

#include <deque>
#include <map>

#include "abi/sketch.h"
#include "core/base/sparse_array.h"
#include "core/owner/aliases.h"
#include "files/imports/import.h"
#include "files/imports/line_checks.h"
#include "heap/limits/table_budget.h"

namespace pagelend::pager {

/// Stands between a job's Scratch and the set that lends its slots. A slot that is found to equal a
/// page of an Import is not lent, and is fetched from the cluster's one copy of that. Each slot is
/// on the job's disk all the same, and comes from there if the cluster lacks the page.
class ImportedSlots final : public PrivateSet {
 public:
  ImportedSlots(Timers& timers, Memory& memory, TableBudget::Account& tables,
                std::unique_ptr<PrivateSet> behind);
  ~ImportedSlots() override;

  /// Gives its number for `suggest`, or nothing if the job has too many.
  std::optional<uint8_t> add(std::unique_ptr<Import> import);
  size_t imports() const { return sources_.size(); }
  Import& import(size_t number) const { return *sources_[number].import; }
  /// The new slot has these bytes, which may be those of the import's page.
  void suggest(PageIndex slot, Bytes bytes, uint8_t import, PageIndex page);
  /// A process that may ask for lines has read from the import.
  void expect_lines(uint8_t import) { sources_[import].serves_lines = true; }
  /// Called when an import first serves a slot.
  std::function<void(uint8_t import)> on_first_use;

  void fetch(PageIndex slot, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex slot) override;
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override;
  /// A slot that is fetched from an import is an alias there.
  std::shared_ptr<Locators> locators() override { return locators_ = behind_->locators(); }
  void fetched_by_shards(std::span<const ShardFetch> fetches) override;
  bool wants_bytes(PageIndex slot) override;
  void evicted(PageIndex slot, Frame frame, Age age) override;
  size_t lent_pages() const override { return behind_->lent_pages(); }
  void at_home(PageIndex index) override { behind_->at_home(index); }
  void on_disk(PageIndex first, PageIndex count) override { behind_->on_disk(first, count); }
  void forget(PageIndex slot) override;

 private:
  enum class State : uint8_t { own, suggested, shared };
  struct Entry {
    uint64_t mac = 0;
    PageIndex page = 0;
    uint8_t import = 0;
    State state = State::own;
    /// Until then the Scratch answers its fetches.
    bool is_written = false;
    bool has_line_checks = false;
  };
  struct Source {
    std::unique_ptr<Import> import;
    /// Suggested slots: those not asked for yet, and those whose page no node had.
    std::deque<PageIndex> fresh;
    std::deque<PageIndex> missed;
    /// Those wait while loads come to nothing, as they do in a full cluster.
    Time paused_until;
    Duration pause{};
    bool is_used = false;
    bool serves_lines = false;
  };
  /// A fetch of a shared slot.
  struct Waiter {
    PageIndex slot;
    Urgency urgency;
    Time since;
    FetchDone done;
  };

  Entry* find(PageIndex slot, State state) const;
  PageSet& pages_of(const Entry& entry) const { return *import(entry.import).pages(); }
  void count_tables();
  /// Lets shards fetch the slot from its import, if it is shared and they are in use.
  void add_alias(PageIndex slot);
  void check_some();
  void check(std::deque<PageIndex>& slots, Urgency urgency);
  void ask_for(PageIndex slot, Urgency urgency);
  void end_check();
  void checked(PageIndex slot, const Entry& asked, Urgency urgency, const Fetched& fetched);
  void arrived(uint64_t ticket, const Fetched& fetched);
  void take_back(PageIndex slot);
  void end_long_waits();
  void fetch_shared_lines(const Import& import, std::span<LineRequest> requests,
                          std::shared_ptr<LineReceiver> receiver);

  Timers& timers_;
  Memory& memory_;
  TableBudget::Account& tables_;
  std::unique_ptr<PrivateSet> behind_;
  std::unique_ptr<Sketcher> sketcher_;
  SparseArray<Entry> entries_;
  LineChecks line_checks_;
  /// Null until they are asked for, and until the first alias.
  std::shared_ptr<Locators> locators_;
  std::shared_ptr<Aliases> aliases_;
  size_t table_bytes_ = 0;
  std::deque<Source> sources_;
  /// By slot, and then by a count.
  std::map<uint64_t, Waiter> waiters_;
  uint32_t fetches_ = 0;
  /// Slots that are being checked, and those of them that have their memory.
  size_t checking_ = 0;
  size_t charged_ = 0;
  /// Until then the job's disk is busy with the slots that have been suggested.
  Time writes_until_;
  Timer check_some_{timers_, [this] { check_some(); }};
  Timer end_long_waits_{timers_, [this] { end_long_waits(); }};
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
