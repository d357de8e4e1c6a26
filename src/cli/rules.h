#pragma once

#include "cli/target.h"
#include "heap/options/job_options.h"

namespace pagelend {

std::filesystem::path users_programs_file();

/// Gathers all that has a say in a job's options, from the command line to the defaults.
class RunRules {
 public:
  /// Adds --lines and the like. This must outlive the parsing.
  void add_options(CLI::App& command);

  /// Reads the environment, the user's file and the site's. Throws if one of them is wrong.
  OptionRules gather(const Target& target) const;

 private:
  ByOption<std::string> words_;
};

}  // namespace pagelend
