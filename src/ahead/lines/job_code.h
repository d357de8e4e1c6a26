#pragma once

// Reads and changes the code of a job's process. All but `hazard_of` may block, and belong in the
// blocking pool.

#include <vector>

#include "abi/control.h"
#include "ahead/lines/listed_code.h"
#include "ahead/stubs/load.h"
#include "heap/link/foreign_code.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// Why a process's loads should not be patched now.
enum class Hazard : uint8_t {
  none,
  /// A breakpoint could land on the bytes that a short load's jump borrows.
  traced,
  /// A handler could enter a stub a second time, unwind from one, or run on the agent's stack.
  catches_signals,
};
/// Handlers of the signals in `ends_on` are wrapped by the agent, and so are none.
Hazard hazard_of(const ProcessHandle& process, uint64_t ends_on = 0);

/// A load at which threads often wait for a page, with a free place that a jump from it reaches.
struct HotLoad {
  lines::Load load;
  lines::Load::Jump jump;
  uint64_t target = 0;
};

struct Survey {
  /// Only those in code that the process has mapped from a file, the hottest first.
  std::vector<HotLoad> loads;
  /// The part of the threads' waiting for pages that is at these loads.
  double share = 0;
  /// The part that is at loads which could be redirected, but for their files.
  double forbidden_share = 0;
  /// The threads waited often enough to tell.
  bool has_samples = false;
  /// The paths of the files that would have to be listed for those loads.
  std::vector<std::string> unlisted;
  bool has_unreadable_file = false;
};

/// Watches for some milliseconds where the threads wait. `known` loads keep their places.
/// A quick survey takes every load that it sees. Without `listed`, any file may be changed.
Survey survey_waits(const ProcessHandle& process, const std::vector<HotLoad>& known,
                    ListedCode* listed, bool is_quick);

/// `address` is in memory that the agent has just mapped for it.
bool write_stub(const ProcessHandle& process, uint64_t address, std::span<const uint8_t> code);

/// Takes out those of the patches that are in place. False, and does nothing, if a thread runs.
bool unpatch_if_stopped(const ProcessHandle& process, std::span<const lines::Patch> patches);

}  // namespace pagelend::pager
