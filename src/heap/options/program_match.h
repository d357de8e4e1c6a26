#pragma once

#include "config/job_options.h"
#include "heap/linux/proc_maps.h"

namespace pagelend::pager {

/// The files of a process whose code lines may change.
struct PatchableFiles {
  bool has(const KernelMapping& code) const;

  bool are_all = false;
  std::optional<KernelMapping::File> executable;
  std::vector<std::string> libraries;
  /// The shipped list vouches for a program and its usual libraries. Beside any other code, which
  /// may read the executable, no file may be changed.
  bool needs_usual_libraries = false;
};

/// What the rules say of one process.
struct Choices {
  struct Choice {
    Setting setting = Setting::off;
    OptionSource source = OptionSource::built_in;
  };

  /// The name of its executable. It is empty while that is not known.
  std::string program;
  ByOption<Choice> options;
  PatchableFiles patchable;
  /// As in OptionRule.
  uint64_t ends_on = 0;
};

/// What holds whichever program a process runs. An option that may depend on that is off.
Choices choose_for_any(const OptionRules& rules);

/// Looks which program the process runs. That may block, and belongs in the blocking pool.
/// `variables` are its job::Variables.
Choices choose_for(const ProcessHandle& process, const std::string& variables,
                   const OptionRules& rules);

}  // namespace pagelend::pager
