#pragma once

#include "ahead/messages.h"

namespace pagelend::ahead {

/// What the threads of one process have learnt of runs that split. They come and go with the
/// program's batches, so it is kept for all of them.
///
/// A run is judged by the time that it saves: what its thread would have taken for the same misses
/// without it, as measured whenever a thread has no such run, less what the thread took.
class SplitAccount {
 public:
  /// A thread without such a run has passed this many misses in this time, and then stalled.
  void passed_without(double misses, Duration time, bool was_foreseen);
  /// How long this many would take it.
  Duration time_without(double misses) const;

  /// Runs of other kinds, which cost less, spare the threads nearly all stalls.
  bool others_suffice() const;
  bool affords_survey() const { return credit_ > Duration::zero() && !others_suffice(); }
  void earn(Duration amount);
  /// A run has ended that its thread never followed. The process has this many scouts.
  void failed(size_t scouts);

  /// Call it during a run. True if that is to end, so that the pace without it is measured again.
  bool wants_comparison(Time now);

  /// A thread has passed this many misses so far in a run that splits at these sites.
  void followed(const SplitSites& sites, uint64_t misses);
  /// Those of a recent long run, or none.
  const SplitSites& sites() const { return sites_; }

 private:
  /// A survey for each of a few threads.
  static constexpr Duration kFirstCredit = 250ms;

  Duration credit_ = kFirstCredit;
  /// Since a thread was last far into a run.
  size_t failures_ = 0;
  /// Sums that fade.
  double misses_ = 1;
  std::chrono::duration<double> time_ = 200us;
  std::optional<Time> compared_at_;
  Duration comparison_period_ = 250ms;
  SplitSites sites_{};
  uint64_t misses_at_sites_ = 0;
};

}  // namespace pagelend::ahead
