#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "core/base/timers.h"

namespace pagelend::pager {

/// Divides a job's run into a few dozen phases, to tell how long it would take with other amounts
/// of local memory. journal/decisions/forecast.md has the model and its errors.
class Timeline {
 public:
  struct Phase {
    /// In seconds. The last three are of all threads together.
    double wall = 0;
    double computed = 0;
    double waited = 0;
    double in_kernel = 0;
    /// Pages and lines that came from lenders or the disk again, and pages for the first time.
    double pages = 0;
    double lines = 0;
    double first_reads = 0;
    /// As in Refaults.
    double refaults = 0;
    double depths = 0;
    /// In bytes.
    double touched = 0;
    double resident = 0;
  };

  /// `look` gives the job's times and counts so far, and its present sizes.
  Timeline(Timers& timers, std::function<Phase()> look);

  /// Takes the time since the last look into account.
  void update();
  /// The time that the job would have saved so far if it had fitted.
  Duration lost() const;
  /// The report's `forecast`.
  nlohmann::json forecast() const;

 private:
  std::function<Phase()> look_;
  Phase seen_;
  std::vector<Phase> phases_;
  Timer update_;
};

}  // namespace pagelend::pager
