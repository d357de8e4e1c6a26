#pragma once

#include "heap/options/job_options.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// What the rules say of one process.
struct Choices {
  struct Choice {
    Setting setting = Setting::off;
    OptionSource source = OptionSource::built_in;
  };

  /// The path of its executable. It is empty while that is not known.
  std::string path;
  ByOption<Choice> options;
  /// The user has given their word that the process never reads its code, whatever it runs.
  bool may_change_any_code = false;
  /// Without that, these are the digests of all listed files. It is empty if lines are off.
  std::vector<std::string> digests;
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
