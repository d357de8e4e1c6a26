#pragma once

// Reads and changes the code of a job's process. All but `hazard_of` may block, and belong in the
// blocking pool.

#include <vector>

#include "agent/control.h"
#include "ahead/lines/listed_code.h"
#include "ahead/stubs/load.h"
#include "ahead/stubs/system_calls.h"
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

/// Whether a file with this path has pagelend's own code.
bool is_agent(const std::string& path);
/// The very file that is mapped there, for reading, or none.
Fd open_mapped_file(const ProcessHandle& process, const KernelMapping& code);

/// Where the process has code from files, but for that whose `calls` are known to do no harm.
std::vector<job::Range> foreign_code(const ProcessHandle& process, lines::Calls calls);
std::vector<job::Range> foreign_code(const std::vector<KernelMapping>& mappings,
                                     lines::Calls calls);
size_t bytes_of(std::span<const job::Range> codes);
/// False if that code may make such system calls, or is too large to search.
bool lacks_calls(const ProcessHandle& process, std::span<const job::Range> codes,
                 lines::Calls calls);
/// The same, but the code is read from its files and so does not become resident.
/// It misses what the process has changed in it, and leaves out the data among it.
bool files_lack_calls(const ProcessHandle& process, std::span<const job::Range> codes,
                      lines::Calls calls);
/// False if some code that the process has loaded may make such system calls by itself.
bool calls_only_through_agent(const ProcessHandle& process, lines::Calls calls);

/// `address` is in memory that the agent has just mapped for it.
bool write_stub(const ProcessHandle& process, uint64_t address, std::span<const uint8_t> code);

/// Takes out those of the patches that are in place. False, and does nothing, if a thread runs.
bool unpatch_if_stopped(const ProcessHandle& process, std::span<const lines::Patch> patches);

}  // namespace pagelend::pager
