#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "abi/line_window.h"
#include "ahead/lines.h"
#include "ahead/registers.h"
#include "ahead/sighting.h"
#include "core/base/types.h"

/// What the daemon and a scout say to each other, one message a packet, on a socket that is the
/// scout's standard input.
namespace pagelend::ahead {

/// The least memory that a scout has for copies of a job's data.
inline constexpr size_t kScoutDataBytes = size_t{256} << 10U;

/// The most probes by which a blind run leads its thread: some milliseconds of the thread's work.
inline constexpr uint32_t kMaxProbeLead = 4096;

/// The most missing pages and lines by which a run that splits does.
inline constexpr uint32_t kMaxSplitDepth = 4096;

inline uint32_t as_nanoseconds(Duration time) { return std::clamp<Duration>(time, 0s, 1s).count(); }

/// Where the calls return to at which a run splits. Unused places are 0.
using SplitSites = std::array<uint64_t, 12>;

/// Ends the scout's present run and starts another, from the fault at which its thread stands.
/// With the present run's number, it lets that run go deeper.
struct Command {
  enum class Kind : uint8_t {
    guess,    ///< A run that reads zeros in place of missing pages.
    split,    ///< A run that splits at a call. The thread is held until the survey is over.
    stalled,  ///< During such a run, the thread has stalled at `fault_address`.
    give_up,  ///< During such a run, the page at `fault_address` will not come.
    rest,     ///< Only ends the present run.
  };

  Kind kind = Kind::guess;
  uint32_t run = 0;
  /// The run pauses once it has found this many missing pages.
  uint32_t depth = 0;
  uint64_t fault_address = 0;
  /// The run ends when it has found nothing for this long.
  uint32_t patience_ns = 0;
  /// The work that finding one page is worth.
  uint32_t price_ns = 0;
  /// If it is not 0 the run is blind, and pauses when it leads the thread by this many probes.
  uint32_t probe_lead = 0;
  /// Not 0 if the fault is at a probe. The run goes on if it has named that one, and otherwise
  /// starts again under the same number.
  uint16_t at_probe = 0;
  /// Not 0 if the line of that probe or stall had not been asked for.
  uint16_t unasked = 0;
  /// Without them, the scout takes those of the thread's latest page fault.
  std::optional<Registers> registers;
  /// Those of a run that another thread has followed.
  SplitSites sites{};
};

/// Replaces the loads that the scout knows to be patched. Its size tells it from a command. If
/// there are any, the window's descriptor comes with it.
struct Patches {
  static constexpr size_t kMaxLoads = lines::Window::kMaxPatches;

  uint64_t count = 0;
  std::array<PatchedLoad, kMaxLoads> loads;
};

/// The scout runs the job's code, so the daemon trusts nothing in a report. The packet ends after
/// its last sighting.
struct Report {
  static constexpr size_t kMaxSightings = 1024;

  uint32_t run = 0;
  /// Not 0 while a run that splits needs its thread to stand.
  uint32_t surveys = 0;
  /// Not 0 if the run cannot go deeper.
  uint32_t ended = 0;
  /// The missing pages that it has found so far, which is what a command's depth counts.
  uint32_t found = 0;
  /// How long the scout has worked since its last report, and how long it has waited for a core.
  uint32_t busy_ns = 0;
  uint32_t delayed_ns = 0;
  /// How many more probes, or pages of a run that splits, the thread is known to have passed.
  uint32_t followed = 0;
  /// How many of the sightings, at the end, are probes.
  uint32_t probes = 0;
  /// Not 0 in the last report that a command brings.
  uint32_t paused = 0;
  /// How much its runner has at present.
  uint32_t code_bytes = 0;
  SplitSites sites{};
  std::array<Sighting, kMaxSightings> sightings;
};

/// All that a scout says if it cannot start.
enum class Refusal : uint8_t { cannot_watch, few_tasks, no_runner };

/// A scout says this first: 0 once its runner can be started, and then the runner's thread.
using RunnerNews = pid_t;

inline constexpr size_t kReportHeaderBytes = offsetof(Report, sightings);

}  // namespace pagelend::ahead
