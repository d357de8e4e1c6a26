#include "cli/index_files.h"

#include <fmt/core.h>

#include <algorithm>

#include "os/units.h"
#include "seal/format.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using File = IndexFiles::File;

File named_by_user(const fs::path& argument) {
  if (argument.empty()) throw std::runtime_error("an empty word names no file or folder");
  std::error_code error;
  const fs::path real = fs::canonical(argument, error);
  return {argument, error ? fs::current_path() / argument : real, argument};
}

bool find_files(const File& folder, std::vector<File>& files) {
  bool complete = true;
  std::error_code error;
  for (fs::directory_iterator entry(folder.real, error); entry != end(entry);
       entry.increment(error)) {
    std::error_code gone;
    const fs::file_status status = entry->symlink_status(gone);
    const File file{folder.shown / entry->path().filename(), entry->path(), folder.argument};
    if (is_directory(status)) complete &= find_files(file, files);
    if (is_regular_file(status) && !is_seal_path(*entry) && size_of(*entry) > 0) {
      files.push_back(file);
    }
  }
  if (error) {
    fmt::print(stderr, "pagelend: cannot read {}: {}\n", folder.shown.string(), error.message());
  }
  return complete && !error;
}

}  // namespace

uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

IndexFiles find_index_files(const std::vector<std::string>& arguments, std::string_view verb) {
  IndexFiles all;
  for (const fs::path argument : arguments) {
    std::error_code ignored;
    const File named = named_by_user(argument);
    std::vector<File> found;
    if (!fs::is_directory(named.real, ignored)) {
      found.push_back(named);
    } else if (!find_files(named, found)) {
      all.is_complete = false;
    } else if (found.empty()) {
      fmt::print(stderr, "pagelend: {} has no file to {}\n", argument.string(), verb);
    }
    std::ranges::sort(found, {}, &File::shown);
    std::ranges::move(found, std::back_inserter(all.files));
  }
  for (const File& file : all.files) all.bytes += size_of(file.real);
  return all;
}

}  // namespace pagelend
