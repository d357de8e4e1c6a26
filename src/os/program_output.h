#pragma once

#include <string>
#include <vector>

namespace pagelend {

struct ProgramOutput {
  bool has_failed = true;
  /// Its standard output and error.
  std::string text;
};

/// Runs a program of the PATH, and waits for it.
ProgramOutput output_of(std::vector<const char*> words);

}  // namespace pagelend
