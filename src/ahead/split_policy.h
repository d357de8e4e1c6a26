#pragma once

#include <vector>

#include "ahead/counters.h"
#include "ahead/job_pages.h"
#include "ahead/messages.h"
#include "core/base/timers.h"

namespace pagelend::ahead {

/// Decides when one thread's scout makes a run that splits at a call, and passes on the pages that
/// it names. The thread's fault stays unanswered during the survey, which costs it time. So an
/// account is kept, and while that is empty the scout is left to other runs. Does no I/O.
class SplitPolicy {
 public:
  SplitPolicy(Timers& timers, JobPages& pages, Counters& counters, uint64_t thread);
  SplitPolicy(const SplitPolicy&) = delete;
  SplitPolicy& operator=(const SplitPolicy&) = delete;
  ~SplitPolicy() { release(); }

  /// Call it for a fault at which a run could start. True if one does. The thread is then held.
  bool starts(uint64_t address);
  /// Call it for each stall while there is no run.
  void rest();
  bool is_running() const { return is_running_; }
  bool is_resting() const { return pause_ > 0 || credit_ <= Duration::zero(); }
  bool holds() const { return held_.has_value(); }
  /// Whether the scout should hear of this stall during the run.
  bool tells(const Stall& stall);

  /// Returns how many more of the named pages the thread has passed.
  uint32_t reported(const Report& report, std::span<const Sighting> sightings);
  /// Ends the run, and lets the thread go on.
  void end();

  /// Whether a phantom of this scout may be waiting for the page of this hint.
  bool awaits(uint64_t hint) const { return is_running_ && (hint & kMarkBits) == mark_; }
  static bool is_awaited(uint64_t hint) { return (hint & kMarkBits) != 0; }

 private:
  /// In the hint for a missing page, these say whose it is.
  static constexpr uint64_t kMarkBits = kSmallPageBytes - 2;

  void release();
  void earn(Duration amount);

  Timers& timers_;
  JobPages& pages_;
  Counters& counters_;
  uint64_t mark_;
  bool is_running_ = false;
  Time started_{};
  Time last_told_{};
  /// The address of the fault that is unanswered.
  std::optional<uint64_t> held_;
  uint64_t last_start_ = 0;
  Timer deadline_;
  uint32_t named_ = 0;
  Duration survey_cost_{};
  Duration credit_;
  /// Stalls to pass before the next trial, and how many the next failure will cost.
  uint64_t pause_ = 0;
  uint64_t next_pause_;
  std::vector<uint64_t> hints_;
};

}  // namespace pagelend::ahead
