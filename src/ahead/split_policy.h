#pragma once

#include <vector>

#include "ahead/counters.h"
#include "ahead/job_pages.h"
#include "ahead/line_scout_policy.h"
#include "ahead/split_account.h"
#include "core/base/timers.h"

namespace pagelend::ahead {

/// What the scouts of one process share.
struct Commons {
  Lines lines;
  SplitAccount account;
  /// Scouts are judged only by whether they are right.
  bool ignores_time = false;
  /// Hears for how long a fault has been left unanswered.
  std::function<void(Duration)> held = [](Duration) {};
};

/// Directs one thread's runs that split at a call, and passes on the pages and lines that they
/// name. It ends a run that costs the thread more time than it saves. Does no I/O.
class SplitPolicy {
 public:
  SplitPolicy(Timers& timers, JobPages& pages, Commons& commons, Counters& counters,
              uint64_t thread);
  SplitPolicy(const SplitPolicy&) = delete;
  SplitPolicy& operator=(const SplitPolicy&) = delete;
  ~SplitPolicy() { end(); }

  bool may_start() const;
  /// Call it for a fault at which a run may start. True if one does. The thread is then held.
  bool starts(uint64_t address);
  bool is_running() const { return is_running_; }
  bool holds() const { return held_.has_value(); }

  /// Call it for each stall. Runs of other kinds have `spared` the thread this many since the last.
  /// True if the run has just made way for them, to be compared.
  bool stalled(const Stall& stall, double spared);
  /// Whether the scout should hear of this stall during the run.
  bool tells(const Stall& stall);

  /// `load` is the share of cores that are busy. Returns how many more of the named pages and lines
  /// the thread has passed.
  uint32_t reported(const Report& report, std::span<const Sighting> sightings, double load);
  /// Ends the run, and lets the thread go on.
  void end();
  /// The same, through no fault of the run.
  void abandon();

  /// Whether a phantom of this scout may be waiting for the page of this hint.
  bool awaits(uint64_t hint) const { return is_running_ && (hint & kMarkBits) == mark_; }
  static bool is_awaited(uint64_t hint) { return (hint & kMarkBits) != 0; }

 private:
  /// In the hint for a missing page, these say whose it is.
  static constexpr uint64_t kMarkBits = kSmallPageBytes - 2;

  /// Returns how many are missing.
  uint32_t pass_on(std::span<const Sighting> sightings);
  Duration take_elapsed();
  void release();
  /// The thread has passed this many more misses, of which it was spared so many waits.
  void earn(double passed, double spared, Duration cost);

  Timers& timers_;
  JobPages& pages_;
  Commons& commons_;
  Counters& counters_;
  uint64_t mark_;
  bool is_running_ = false;
  Time started_{};
  Time last_told_{};
  Time last_event_{};
  /// The address of the fault that is unanswered.
  std::optional<uint64_t> held_;
  uint64_t last_start_ = 0;
  Timer deadline_;
  /// Stalls for which runs of other kinds have the scout.
  uint32_t pause_;
  uint32_t named_ = 0;
  uint64_t followed_ = 0;
  /// The time that the run has saved, by its thread's pace and by the waits that it has spared. The
  /// lesser counts, since the program's phases change the pace too.
  Duration by_pace_{};
  Duration by_waits_{};
  Duration most_saved_{};
  std::vector<uint64_t> hints_;
  std::vector<uint64_t> lines_;
};

}  // namespace pagelend::ahead
