#pragma once

#include <filesystem>

#include "heap/options/job_options.h"

namespace pagelend {

/// Reads a user's file, which has only [[program]] entries. Throws an error with the file, the line
/// and the fix.
OptionRules read_programs_file(const std::filesystem::path& file);

struct ListedFile {
  std::string path;
  std::string digest;
};

/// Adds an entry that gives lines to a build, whose executable is the first of `files`, to a user's
/// file or the site's. False if that has one already. It throws as above, and then adds nothing.
bool list_build(const std::filesystem::path& file, const std::vector<ListedFile>& files);

}  // namespace pagelend
