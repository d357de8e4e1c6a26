#pragma once

#include <functional>
#include <map>
#include <vector>

#include "admin/bound.h"
#include "core/base/timers.h"

namespace pagelend::pager {

/// Divides a job's run into a few dozen phases, to tell how long it would take with other amounts
/// of local memory. journal/decisions/forecast.md has the model and its errors.
class Timeline {
 public:
  struct Phase {
    /// In seconds. The last four are of all threads together.
    double wall = 0;
    double computed = 0;
    double waited = 0;
    double in_kernel = 0;
    double slow_reads = 0;
    /// The seconds for which the node's disk has written, and its link was busy each way.
    double writing = 0;
    double receiving = 0;
    double sending = 0;
    /// Pages and lines that came from lenders or the disk again, and pages for the first time.
    double pages = 0;
    double lines = 0;
    double first_reads = 0;
    double written = 0;
    /// As in Refaults.
    double refaults = 0;
    double depths = 0;
    /// In bytes.
    double touched = 0;
    double resident = 0;
    /// As in Symptoms.
    Bound shortage = Bound::nothing;
    bool wants_index = false;
  };

  /// `look` gives the job's times and counts so far, and its present sizes.
  Timeline(Timers& timers, std::function<Phase()> look);

  /// Takes the time since the last look into account.
  void update();
  /// The time that the job would have saved so far if it had fitted.
  Duration lost() const;
  /// What binds it now, and what has for longest, if it was bound for a notable part of its run.
  Bound bound() const { return bound_; }
  Bound chief_bound() const;
  /// The report's `forecast`.
  nlohmann::json forecast() const;

 private:
  void judge(const Phase& latest, double lost);

  std::function<Phase()> look_;
  Phase seen_;
  std::vector<Phase> phases_;
  /// Sums in which the past fades.
  Phase lately_;
  double lost_lately_ = 0;
  Bound bound_ = Bound::nothing;
  std::map<Bound, double> bound_for_;
  Timer update_;
};

}  // namespace pagelend::pager
