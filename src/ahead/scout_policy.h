#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "ahead/counters.h"
#include "ahead/job_pages.h"
#include "ahead/line_scout_policy.h"
#include "ahead/messages.h"
#include "ahead/payoff.h"
#include "ahead/split_policy.h"
#include "core/base/lifetime.h"
#include "core/base/timers.h"
#include "heap/options/job_options.h"

namespace pagelend::ahead {

/// What one scout may ask of the node. It changes as scouts come and go.
struct Allowance {
  /// The most missing pages by which a run leads. They must stay until the thread gets there.
  uint32_t depth = kUsualDepth;
  /// The most guesses that are fetched at once. A fault waits behind them on the link.
  size_t window = kMaxWindow;
  /// The share of the machine's cores that have been busy lately.
  double load = 0;

  static constexpr uint32_t kMinDepth = 32;
  static constexpr uint32_t kUsualDepth = 256;
  static constexpr uint32_t kMaxDepth = 1024;
  static constexpr size_t kMinWindow = 8;
  static constexpr size_t kMaxWindow = 48;
};

/// Directs the scout of one thread: when it starts a run, and what is fetched of the pages that it
/// reports. Does no I/O.
class ScoutPolicy {
 public:
  ScoutPolicy(Timers& timers, JobPages& pages, const Allowance& allowance, Counters& counters,
              uint64_t seed, Commons& commons);

  /// The command for a run that splits, if one starts at this fault. The thread is then held.
  std::optional<Command> splits_at(uint64_t address);
  /// Whether one would start at the next.
  bool would_split() const;
  /// Whether its next stall may start a run, for which the thread must still be waiting.
  bool would_run() const { return would_split() || payoff_.affordable(1); }
  const SplitPolicy& split() const { return split_policy_; }

  /// Returns the command for the scout, if any.
  std::optional<Command> stalled(const Stall& stall);

  void reported(const Report& report, std::span<const Sighting> sightings);

  /// Whether the scout has helped, or why not. It is `not_needed` while that is too soon to say.
  OptionOutcome outcome() const;

 private:
  struct Guess {
    uint64_t page;
    bool written;
  };
  struct SpotCheck {
    uint64_t page;
    /// The guess was wrong if the thread has not faulted on it when `misses_` reaches this.
    uint64_t deadline;
  };

  uint32_t split_depth() const;
  uint32_t lead() const;
  size_t horizon() const;
  Command command_at_probe(const Stall& stall);
  bool pass_to(uint64_t page);
  std::optional<Command> go_deeper();
  bool settle_audits(std::optional<uint64_t> faulted_page);
  bool under_audit(uint64_t page) const;
  void fetch_guesses();
  void fetch(Guess guess);

  Timers& timers_;
  JobPages& pages_;
  const Allowance& allowance_;
  Counters& counters_;
  const Lines& lines_;
  const Commons& commons_;
  Payoff payoff_;
  LineScoutPolicy line_policy_;
  SplitPolicy split_policy_;
  /// The latest.
  Command command_;
  /// The run can go deeper.
  bool running_ = false;
  /// Pages that the present run has found and that are not yet being fetched, in order of need.
  std::deque<Guess> guesses_;
  /// Its guesses that the thread is not known to have reached, and how many pages it has found.
  std::deque<uint64_t> path_;
  uint32_t found_ = 0;
  /// Pages that the run used just as they were being evicted.
  std::vector<Guess> late_;
  std::deque<SpotCheck> spot_checks_;
  size_t in_flight_ = 0;
  /// Stalls and guesses so far.
  uint64_t misses_ = 0;
  uint64_t stalls_ = 0;
  /// Pages and lines that have come on its word.
  uint64_t foreseen_ = 0;
  uint64_t foreseen_at_stall_ = 0;
  Timer fetch_more_;
  Lifetime lifetime_;
};

}  // namespace pagelend::ahead
