#pragma once

#include "ahead/scout/item_trail.h"
#include "ahead/scout/machine.h"
#include "ahead/scout/survey.h"

namespace pagelend::ahead {

/// A run that splits at a call, and so names the pages of many items of work at once, exactly.
///
/// The first strand starts as the *surveyor*, which runs on from the thread's stall while the
/// thread stands, and finds the call that does one item. It then becomes the *leader*, which runs
/// the loop around that call but skips it. A *phantom* makes each skipped call, parks at each
/// missing page, and ends when the call returns.
class SplitRun {
 public:
  enum class Phase : uint8_t { ended, found_no_call, surveys, leads };

  explicit SplitRun(Machine& machine);

  /// The thread should stand until the survey is over.
  void start(const Registers& registers, const SplitSites& known = {});
  void end();
  /// The same, through no fault of the call at which it splits.
  void abandon() { phase_ = Phase::ended; }
  /// By how many missing pages it may lead the thread.
  void set_depth(uint32_t pages) { trail_.set_depth(depth_ = pages); }

  /// Runs one strand for a moment. If none can run, gives the time until which that will be so.
  std::optional<Time> step(Time now);

  /// Call these for the machine's sightings, the thread's stalls, and pages that will not come.
  /// `sighted` is false for one that the daemon is not to hear of.
  bool sighted(Sighting sighting);
  void stalled(uint64_t address);
  void give_up(uint64_t address);
  /// Call it before `stalled` if nothing was on its way. Gives the lines to name once more.
  std::vector<uint64_t> lapsed_lines(uint64_t address) { return trail_.lapsed_lines(address); }

  Phase phase() const { return phase_; }
  bool is_running() const { return phase_ >= Phase::surveys; }
  SplitSites sites() const;
  /// How many of its pages the thread has passed since the last call.
  uint32_t take_followed();

 private:
  struct Strand {
    bool is_live = false;
    uint32_t item = 0;
    /// Fuel burned since it last missed a page or split.
    int64_t barren = 0;
    /// Pages that it has waited for in vain.
    uint32_t given_up = 0;
    /// If it is parked: on what, since when, and when it next looks for that.
    uint64_t lacking = 0;
    bool lacks_line = false;
    Time parked_at{};
    Time due{};
  };

  bool may_lead() const;
  bool has_come(Strand& strand, Time now);
  void run(Time now);
  void survey(Machine::Status status);
  void lead();
  void end_strand(size_t number);
  void phantom_failed();
  void fit_stacks();

  Machine& machine_;
  Survey survey_;
  ItemTrail trail_;
  Phase phase_ = Phase::ended;
  std::vector<Strand> strands_;
  /// How many of those have room for their stacks.
  size_t usable_ = strands_.size();
  size_t turns_ = 0;
  size_t running_ = 0;
  size_t phantoms_ = 0;
  uint32_t depth_ = 0;
  /// About the most fuel that a phantom has lately burned between two misses.
  int64_t usual_barren_ = 0;
  /// Phantoms that have returned, and by how many others have lately outnumbered them.
  uint32_t returned_ = 0;
  uint32_t failed_ = 0;
  uint32_t most_failed_ = 12;
  bool is_cut_short_ = false;
  uint32_t taken_ = 0;
  uint32_t leaders_misses_ = 0;
  /// What the first strand lacked at the thread's last stall, and at how many in a row.
  uint64_t awaited_ = 0;
  uint32_t stalls_in_wait_ = 0;
};

}  // namespace pagelend::ahead
