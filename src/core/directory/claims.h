#pragma once

#include <set>

#include "core/directory/hints.h"
#include "core/directory/report.h"
#include "core/directory/share.h"
#include "core/owner/bulk_loader.h"

namespace pagelend {

/// Decides which runs of a shared set this reader loads. It reads only what a run's home grants it,
/// so readers that start together divide the work. A home also grants extra copies of popular runs
/// unasked.
class Claims : BulkLoader::Source {
 public:
  /// `vouched` is as in SharedContent.
  Claims(Timers& timers, Memory& memory, Needs* needs, Refill& refill, DirectoryCounters& counters,
         const SetId& set, Hints& hints, Share& share, Fetches& fetches,
         std::function<bool()> vouched);
  ~Claims() override;

  /// Whether a run that is missed now will be claimed.
  bool can_load() const { return vouched_() && share_.has_place(); }
  bool can_copy() const;
  /// Whether this node is fetching the run's pages in order to place it.
  bool reading(Run run) const { return reads_.contains(run); }

  /// A job needs a page of a run without a holder.
  void missed(Run run, bool fault);
  /// Whether a fault in such a run should wait for the answer to a claim, and join its read.
  bool covers_fault(Run run);
  /// Call it after the hints have had the entries.
  void receive(const Entries& entries);

 private:
  struct Claim {
    std::vector<Run> runs;
    Time ask_again;
    int tries = 1;
  };
  struct Read {
    std::vector<Frame> frames;
    size_t awaited = 0;
  };

  BulkLoader::Room room() const override;
  PageIndex pages() const override { return layout_.pages(); }
  size_t backlog() const override { return share_.runs_in_transit() * kRunPages; }
  bool claim(PageIndex first, PageIndex end) override;
  void loaded(PageIndex index, const Fetched& fetched) override;
  void unwanted() override;
  bool needs_lenders() const override { return false; }

  /// Whether runs that nobody has missed yet have somewhere to go.
  bool roomy() const { return share_.has_place(need_.age_of_loads()); }
  /// The claim that has this run, or the end.
  std::map<PageIndex, Claim>::iterator claim_of(Run run);
  void read(PageIndex first, const std::vector<Run>& runs);
  void ask_again();

  Timers& timers_;
  Memory& memory_;
  DirectoryCounters& counters_;
  Layout layout_;
  Hints& hints_;
  Share& share_;
  std::function<bool()> vouched_;
  /// Runs of wanted stretches: those that a job has missed, and those that were granted unasked.
  std::set<Run> missed_;
  std::set<Run> granted_;
  /// Claims without an answer, by their first page.
  std::map<PageIndex, Claim> claims_;
  std::map<Run, Read> reads_;
  /// A reader does not know how many runs have no holder, so all count as its holes.
  Need need_;
  BulkLoader loader_;
  Timer ask_again_;
};

}  // namespace pagelend
