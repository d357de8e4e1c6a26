#pragma once

#include <filesystem>

#include "config/job_options.h"

namespace pagelend {

/// Reads a user's file, which has only [[program]] entries. Throws an error with the file, the line
/// and the fix.
OptionRules read_programs_file(const std::filesystem::path& file);

}  // namespace pagelend
