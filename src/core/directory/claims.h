#pragma once

#include <set>

#include "core/directory/hints.h"
#include "core/directory/report.h"
#include "core/directory/share.h"
#include "core/directory/shared_content.h"
#include "core/owner/bulk_loader.h"

namespace pagelend {

/// Decides which runs of a shared set this reader loads. It reads only what a run's home grants it,
/// so readers that start together divide the work. A home also grants extra copies of popular runs
/// unasked.
class Claims : BulkLoader::Source {
 public:
  /// A server's queue may be this long when a whole cluster starts. After that, the loader's mount
  /// may hang, so others try for themselves.
  static constexpr Duration kLongestServerRead = 20s;

  /// `content` outlives it.
  Claims(Timers& timers, Memory& memory, Needs* needs, Refill& refill, DirectoryCounters& counters,
         const SetId& set, Hints& hints, Share& share, Fetches& fetches,
         const SharedContent& content);
  ~Claims() override;

  /// Whether a run that is missed now will be claimed.
  bool can_load() const { return content_.vouched() && share_.has_place(0, runs_in_hand()); }
  bool can_copy() const;
  /// Whether this node is fetching the run's pages in order to place it.
  bool reading(Run run) const { return reads_.contains(run); }
  /// The last run that it read was damaged, or the file has changed.
  bool has_failed() const { return has_failed_ || !content_.vouched(); }
  /// Whether it is loading any run.
  bool busy() const { return !reads_.empty(); }

  /// Whether to stop waiting for another node's load from a server. That node's mount may hang.
  /// `own_reads` are the pages that have stopped, and have not arrived yet.
  bool gives_up_on_load(Duration waited, size_t own_reads);
  /// This node has read the file.
  void note_read(Duration taken);

  /// A job needs a page of a run without a provider.
  void missed(Run run, bool fault);
  /// A preload lacks the run. It takes only memory that is free or stale, and `presses` as one
  /// miss.
  void lacked(Run run, bool presses);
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
    Time began;
  };

  BulkLoader::Room room() const override;
  PageIndex pages() const override { return layout_.pages(); }
  size_t backlog() const override { return share_.runs_in_transit() * kRunPages; }
  bool claim(PageIndex first, PageIndex end) override;
  void loaded(PageIndex index, const Fetched& fetched) override;
  void unwanted() override;
  bool needs_lenders() const override { return false; }

  /// Whether runs that nobody has missed yet have somewhere to go.
  bool roomy() const { return share_.has_place(need_.age_of_loads(), runs_in_hand()); }
  size_t runs_in_hand() const { return reads_.size() + claims_.size() * Layout::kSpanRuns; }
  /// The claim that has this run, or the end.
  std::map<PageIndex, Claim>::iterator claim_of(Run run);
  void read(PageIndex first, const std::vector<Run>& runs);
  void ask_again();
  void renew();

  Timers& timers_;
  Memory& memory_;
  DirectoryCounters& counters_;
  Layout layout_;
  Hints& hints_;
  Share& share_;
  const SharedContent& content_;
  /// Runs of wanted stretches: those that a job has missed, and those that were granted unasked.
  std::set<Run> missed_;
  std::set<Run> granted_;
  /// Claims without an answer, by their first page.
  std::map<PageIndex, Claim> claims_;
  std::map<Run, Read> reads_;
  /// Of the file, lately.
  Duration slowest_read_{};
  Time slowest_read_ended_{};
  /// Until then, the last read shows that the server answers this node.
  Time served_until_ = Time::min();
  /// Until then, some loader is thought to hang.
  Time is_wary_until_ = Time::min();
  bool has_failed_ = false;
  /// A reader does not know how many runs have no provider, so all count as its holes.
  Need need_;
  BulkLoader loader_;
  Timer ask_again_;
  Timer renew_;
};

}  // namespace pagelend
