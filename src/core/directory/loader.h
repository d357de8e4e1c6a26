#pragma once

#include <deque>

#include "core/base/lifetime.h"
#include "core/directory/hints.h"
#include "core/directory/share.h"
#include "core/owner/fetches.h"

namespace pagelend {

/// Puts runs that nobody holds into the cluster's memory, in long reads. It reads only what a run's
/// home grants it, so readers that start together divide the work. This is the cold start, the
/// repair after a loss, and the making of extra copies. Each miss earns the right to load a little
/// more than was missed, so a set that is barely used is barely read.
class Loader {
 public:
  /// `vouched` is as in SharedContent.
  Loader(Surroundings& node, const SetId& set, Hints& hints, Share& share, Fetches& fetches,
         std::function<bool()> vouched);
  Loader(const Loader&) = delete;
  Loader& operator=(const Loader&) = delete;
  ~Loader();

  /// Whether a run that is missed now will be claimed.
  bool can_load() const { return vouched_() && share_.has_place(); }
  bool can_copy() const { return can_load() && has_capacity(); }
  /// Whether this node is fetching the run's pages in order to place it.
  bool reading(Run run) const;

  /// A job needs a page of a run without a holder.
  void missed(Run run, bool fault);
  /// Call it after the hints have had the entries.
  void receive(const Entries& entries);

 private:
  struct Load {
    std::vector<Frame> frames;
    /// Zero while it waits for memory.
    size_t awaited = 0;
  };

  size_t most_runs() const;
  bool has_capacity() const { return node_.loading_runs + share_.runs_in_transit() < most_runs(); }
  std::vector<Run> holes(uint32_t span) const;
  std::vector<Run> next_claim();
  void claim_more();
  void charge(const std::vector<Run>& runs);
  void read(Run run);
  void arrived(PageIndex index, const Fetched& fetched);

  Surroundings& node_;
  Layout layout_;
  Hints& hints_;
  Share& share_;
  Fetches& fetches_;
  std::function<bool()> vouched_;
  std::map<Run, Load> loads_;
  std::deque<Run> missed_;
  /// Runs that may still be loaded ahead of need, the span where the search for them stands, and
  /// how many spans it may still look at.
  size_t earned_ = 0;
  uint32_t cursor_ = 0;
  uint32_t unsearched_ = 0;
  /// One claim is under way at a time.
  Time claiming_until_{};
  /// The last claim, while it has no answer. If its grant was lost, nobody else may load the runs.
  std::vector<Run> unanswered_;
  /// Pages charged for reads that have not arrived.
  size_t charged_ = 0;
  Timer claim_;
  Lifetime lifetime_;
};

}  // namespace pagelend
