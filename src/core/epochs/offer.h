#pragma once

#include "core/epochs/pace.h"
#include "core/epochs/summary.h"
#include "core/lender/lender.h"
#include "core/memory/resident_set.h"

namespace pagelend {

/// What this node offers to others, and the lender's terms that follow. It offers slowly and takes
/// back at once: memory that own demand has used lately, is growing into or has been promised is
/// held back, and own pages count as idle only when they are far older than any that came back.
class Offer {
 public:
  Offer(Context& context, Pace pace, Memory& memory, ResidentSet& resident, Lender& lender,
        bool lend);

  /// Looks at the node again, and renews the lender's terms. Leaves the summary's demand empty.
  Summary review(Age cutoff);
  /// The pages that it would take, as of the latest review.
  size_t weight() const { return weight_; }
  /// Gives up some of its idle own pages, because the cluster wants this many pages from it.
  void make_room(size_t pages);

  void expect_demand(size_t pages, Duration within);
  void drain(bool draining);
  bool draining() const { return draining_; }

 private:
  void follow_demand(double epochs);
  void follow_reuse(double epochs);
  size_t held_back() const;
  AgeHistogram idle_own_pages() const;
  void set_terms();

  Context& context_;
  Pace pace_;
  Memory& memory_;
  ResidentSet& resident_;
  Lender& lender_;
  bool lend_;
  bool draining_ = false;
  Age cutoff_ = kAgeBuckets;
  size_t weight_ = 0;
  Time reviewed_;

  size_t own_before_ = 0;
  /// What own demand is thought to reach soon.
  double foreseen_ = 0;
  size_t promised_ = 0;
  Time promised_until_;

  AgeHistogram reuse_before_;
  /// An own page is idle once it has gone unused for this long.
  Duration idle_after_;
  /// The most own pages that the next epoch gives up. It doubles while none is missed.
  size_t step_;
};

}  // namespace pagelend
