#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace pagelend {

/// The files that a command's arguments name.
struct IndexFiles {
  struct File {
    /// As the user would write it.
    std::filesystem::path shown;
    /// Only the argument's links are resolved. So root takes nothing that a folder's owner points
    /// it to, whenever the link is made.
    std::filesystem::path real;
    /// The one that names it, or its folder.
    std::filesystem::path argument;
  };

  std::vector<File> files;
  uint64_t bytes = 0;
  bool is_complete = true;
};

/// A folder stands for the large files in and below it. It says on stderr what it cannot read, and
/// which folders have nothing for the command, whose name is `verb`.
IndexFiles find_index_files(const std::vector<std::string>& arguments, std::string_view verb);

/// Zero if it has none.
uint64_t size_of(const std::filesystem::path& file);

}  // namespace pagelend
