#pragma once

#include <map>
#include <set>

#include "ahead/scout_pool.h"
#include "ahead/scout_process.h"

namespace pagelend::ahead {

/// Overlaps the misses of one process's threads. A thread that stalls often gets a scout, which
/// runs on from the stall to learn which pages come next. Nothing that goes wrong here harms the
/// job: it then merely waits for each page in turn.
class RunAhead {
 public:
  struct Hooks {
    std::function<Setting()> setting;
    /// Hears, again and again, whether scouts help or why not.
    std::function<void(OptionOutcome)> tell;
    /// Hears for how long a fault has been left unanswered.
    std::function<void(Duration)> held;
  };

  RunAhead(ScoutPool& pool, ProcessHandle process, RunnerHost& host, JobPages& pages,
           Counters& counters, Hooks hooks);
  ~RunAhead();

  /// `thread` is its id in the process's own namespace. Calls nothing of `pages`.
  void stalled(pid_t thread, const Stall& stall);

  /// Call it before a fault is served. If it is true, the fault must stay unanswered: a scout
  /// surveys the thread, and wakes it afterwards.
  bool splits_at(pid_t thread, uint64_t address);
  /// Whether its next fault may start a run of any kind.
  bool would_run(pid_t thread) const;

  /// Call it whenever the process's patched loads change. `sink` must last until the next call,
  /// and is null if there are none.
  void use_lines(JobLines* sink, std::vector<PatchedLoad> loads);

  ScoutPool& pool() const { return pool_; }
  /// How much of the process's own memory may be its runners' code, or is charged for them already.
  size_t bytes() const;
  const Counters& counters() const { return counters_; }

 private:
  class Escort;
  struct Thread {
    void lose_scout();

    /// Since the last review.
    uint32_t stalls = 0;
    /// Reviews to pass before another scout is tried, and how many the next loss will cost.
    uint32_t pause = 0;
    uint32_t next_pause = 1;
    std::optional<ScoutPool::Seat> seat;
    std::unique_ptr<Escort> escort;
  };

  void start_scout(pid_t id, Thread& thread);
  void refused(Refusal why);
  void review();
  void has_not_come(uint64_t hint);
  void offer_again();

  ScoutPool& pool_;
  ProcessHandle process_;
  RunnerHost& host_;
  JobPages& pages_;
  Counters& counters_;
  Hooks hooks_;
  /// What has refused one thread a scout is likely to refuse all.
  Time refused_until_{};
  uint32_t next_refusal_pause_ = 1;
  /// The most scouts that it may have, until one has been of use.
  size_t on_trial_ = 8;
  Commons commons_;
  std::map<pid_t, Thread> threads_;
  Timer review_;
  /// The one whose report is being passed on.
  Escort* reporting_ = nullptr;
  std::set<uint64_t> refused_hints_;
  Timer offer_again_;
};

}  // namespace pagelend::ahead
