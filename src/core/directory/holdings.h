#pragma once

#include "core/directory/backlog.h"
#include "core/directory/homes.h"
#include "core/directory/messages.h"
#include "core/directory/report.h"
#include "core/lender/lender.h"

namespace pagelend {

/// The runs that this node holds for others, and their announcement to their homes. A run is hosted
/// by the lender or kept by a local reader. It counts only while it is whole: when the lender gives
/// up one page, the rest go too.
///
/// A set that is not in use rests: each section is announced until its homes have noted that, and
/// then only one in each epoch, whatever the set's size.
class Holdings final : Lender::Sharing {
 public:
  /// A local reader's store of runs.
  class Store {
   public:
    virtual ~Store() = default;
    /// The lender now has this run of the set. This must not change the lender's pages.
    virtual void hosted(Run run) = 0;
    /// The run is still served, but is about to be dropped.
    virtual void retire(Run run) = 0;
    virtual void drop(Run run) = 0;
    /// As Lender::Sharing::find_elsewhere.
    virtual Bytes encrypted(PageIndex index) = 0;
  };

  Holdings(Context& context, const Homes& homes, Placement& placement, DirectoryCounters& counters,
           Duration epoch, Lender& lender);

  /// At most one for a set. Null takes it away.
  void set_store(const SetId& set, Store* store);
  /// The run is now whole, with the lender or the store.
  void add(const SetId& set, Run run);
  bool holds(const SetId& set, Run run);
  /// Takes the run out of the directory, and drops it once readers' hints have caught up.
  void retire(const SetId& set, Run run);
  /// Removes the run from both at once.
  void drop(const SetId& set, Run run);
  void erase_hosted(const SetId& set, Run run);
  HostedPages& hosted_pages() { return pages_; }
  bool lends() const { return lender_.lends(); }

  /// The hosted pages of these sets give way only to this node's own demand.
  void set_pinned(std::set<SetId> sets);
  /// Those of them that have lost runs since the last call.
  std::set<SetId> take_shrunk() { return std::exchange(shrunk_, {}); }

  /// Announces to the homes that are new.
  void members_changed();
  void report(SharedSetReports& reports) const;

 private:
  /// Pages served in the present epoch and in the last.
  struct Served {
    uint32_t now = 0;
    uint32_t before = 0;
  };
  struct HeldSection {
    std::map<Run, Served> runs;
    std::array<Peer, 2> told;
    /// Of the last announcement, and which of the homes have noted it.
    uint32_t serial = 0;
    std::array<bool, 2> noted{};
    /// It has only repeated what they had noted.
    bool is_reminder = false;

    bool rests() const { return noted[0] && noted[1]; }
  };
  struct HeldSet {
    std::map<uint32_t, HeldSection> sections;
    Served load;
    uint32_t idle_epochs = 0;
    Time grew;
    uint32_t last_reminded = 0;
    Label label;
  };
  using RunName = std::pair<SetId, Run>;

  Store* store(const SetId& set) const;
  HeldSection* find(const SectionId& id);
  void stored(const HostedPages::Key& key) override;
  void served(const HostedPages::Key& key) override;
  void dropped(const HostedPages::Key& key) override { drop(key.set, key.index / kRunPages); }
  Bytes find_elsewhere(const HostedPages::Key& key) override;
  void changed(const SectionId& id);
  void announce(const SectionId& id, bool is_reminder = false);
  void noted(const Peer& from, const Noted& noted);
  void apply_pin(const SectionId& id);
  void drop_retired();
  void make_way(const SetId& set, const HeldSet& held);
  void make_way_for(const SetId& wanted);
  /// Goes on through the sections, and drops the runs of which the kernel has taken some.
  void look_for_wiped();
  void end_epoch();
  void end_epoch(const SectionId& id);

  Context& context_;
  const Homes& homes_;
  Placement& placement_;
  DirectoryCounters& counters_;
  Duration epoch_;
  const Lender& lender_;
  HostedPages& pages_;
  std::map<SetId, HeldSet> sets_;
  std::map<SetId, Store*> stores_;
  /// Runs that are still arriving, and those that already were when this epoch began.
  std::set<RunName> arriving_;
  std::set<RunName> overdue_;
  std::deque<std::pair<Time, RunName>> retired_;
  std::set<SetId> pinned_;
  std::set<SetId> shrunk_;
  uint32_t last_serial_ = 0;
  std::set<SectionId> changed_;
  /// The last section that was looked at, and how many more follow at once, since one was wiped.
  SectionId looked_at_;
  size_t suspect_sections_ = 0;
  Backlog tending_;
  Backlog drops_;
  Timer announce_;
  std::set<SectionId> grown_;
  Timer repeat_;
  Timer drop_retired_;
  Timer look_for_wiped_;
  Timer end_epoch_;
};

}  // namespace pagelend
