#pragma once

#include "core/epochs/forecast.h"
#include "core/epochs/idle_pages.h"
#include "core/epochs/recent_rate.h"
#include "core/epochs/summary.h"
#include "core/lender/lender.h"
#include "core/lender/serving_limit.h"

namespace pagelend {

/// What this node offers to others, and the lender's terms that follow: its free memory, less what
/// own demand is expected to take, its hosted pages and its idle own pages. It offers slowly and
/// takes back at once.
class Offer {
 public:
  /// `opened` is told when much room comes up between two reviews, in a shortage.
  Offer(Timers& timers, Duration epoch, Memory& memory, ResidentSet& resident, Lender& lender,
        bool lend, unsigned link_gbps, std::function<void(size_t room)> opened);

  /// Looks at the node again, and renews the lender's terms. Leaves the summary's demand empty.
  Summary review(Age cutoff);
  /// In a shortage, it also offers memory that own demand has just left or may soon want.
  void set_shortage(bool shortage) { shortage_ = shortage; }
  /// Hosted pages of this age give way from now on, even below the cutoff.
  void set_stale_from(Age age);
  /// The pages that it takes in this epoch.
  size_t weight() const { return weight_; }
  /// All that it would take in time, beyond what it hosts.
  size_t borrowable() const;
  /// Gives up some of its idle own pages, because the cluster is short of this many.
  void make_room(size_t pages);
  /// Frees its sleeping jobs' memory until it has room for this many guests, or an epoch's intake.
  void make_sleepers_give_way(size_t guests);

  void expect_demand(size_t pages, Duration within) { forecast_.promise(pages, within); }
  void expect_growth(size_t pages);
  void drain(bool draining);
  /// Parts with hosted pages beyond the limit, and offers no more than it.
  void limit_hosted(std::optional<size_t> pages, Surplus surplus);
  bool draining() const { return draining_; }

 private:
  /// Fetches an hour of late, by the age of the page.
  AgeHistogram review_fetches();
  void demand_grew(bool rose);
  /// The hosted pages that should leave now, as in Lender::send_away.
  struct InTheWay {
    size_t wanted;
    size_t needed;
  };
  InTheWay in_the_way() const;
  /// How far ahead of own demand they have to, in pages.
  size_t lead() const;
  /// What programs outside the node are about to leave for hosted pages.
  size_t coming_cap() const;
  void give_back();
  void reopen();
  size_t held_back() const;
  /// The pages of sleeping jobs in whose place it could have guests.
  size_t dormant() const;
  bool lends() const { return lend_ && !draining_; }
  bool open() const;
  void set_terms();

  Timers& timers_;
  Duration epoch_;
  Memory& memory_;
  ResidentSet& resident_;
  Lender& lender_;
  bool lend_;
  /// The most that it can serve in an epoch, in pages.
  size_t intake_;
  Forecast forecast_;
  IdlePages idle_;
  std::function<void(size_t room)> opened_;
  Timer give_back_;
  Timer reopen_;
  bool draining_ = false;
  bool shortage_ = false;
  std::optional<size_t> limit_;
  Surplus surplus_ = Surplus::give_back;
  Age cutoff_ = kAgeBuckets;
  Age stale_from_ = kAgeBuckets;
  Time reviewed_;
  std::array<RecentRate, kAgeBuckets> fetches_;
  size_t weight_ = 0;
  /// The lowest weight since others were last told of it.
  size_t known_ = 0;
  size_t outside_growth_ = 0;
  Time outside_grows_until_{};
  size_t last_wanted_ = 0;
};

}  // namespace pagelend
