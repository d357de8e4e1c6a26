#pragma once

#include <vector>

#include "ahead/job_pages.h"
#include "ahead/lines.h"
#include "ahead/messages.h"

namespace pagelend::ahead {

/// What the scouts of one process share while some of its loads are patched.
struct Lines {
  /// Null while none is.
  JobLines* sink = nullptr;
  std::vector<PatchedLoad> loads;
  /// Counts the changes to `loads`.
  uint32_t version = 0;
  size_t scouts = 0;
};

/// Decides whether one thread's scout runs blind, and passes on the probes that it then names. A
/// blind scout reads nothing of what patched loads read, so it is quick, but it goes astray if
/// later addresses depend on that data. Does no I/O.
class LineScoutPolicy {
 public:
  explicit LineScoutPolicy(const Lines& lines) : lines_(lines) {}

  /// Whether more or fewer loads are patched than at the last call. Blind runs then get a new
  /// trial. One that `splits` goes on if there are only more.
  bool notices_loads(bool splits);
  void renew_trial() { pause_ = 0; }

  /// Call it for each stall. True if a blind scout should have foreseen this one.
  bool stalled_at_probe(const Stall& stall);

  /// By how many probes the scout may lead its thread. Zero if it is not to run blind.
  uint32_t lead() const;

  /// Returns how many lines the sink began to fetch.
  size_t named(std::span<const Sighting> probes);

  /// The thread has passed this many more of the probes.
  void followed(uint32_t probes);
  /// The scout has run blind for this long.
  void worked(Duration busy) { busy_ += busy; }

 private:
  static constexpr uint32_t kMinLead = 16;

  const Lines& lines_;
  size_t loads_ = 0;
  std::vector<uint64_t> wanted_;
  size_t since_held_back_ = 0;
  /// The share of recent probes that lacked their line.
  double lacking_ = 0.5;
  /// The lead that the thread has earned by following its scout. Wrong lines cost the node dearly.
  uint32_t earned_lead_ = kMinLead;
  /// In the present trial of blind runs.
  uint32_t stalls_ = 0;
  double saved_ = 0;
  Duration busy_{};
  /// Stalls to pass before the next trial, and how many the next failure will cost.
  uint32_t pause_ = 0;
  uint32_t next_pause_ = 0;
};

}  // namespace pagelend::ahead
