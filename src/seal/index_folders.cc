#include "seal/index_folders.h"

#include <algorithm>
#include <stdexcept>

namespace pagelend {

std::filesystem::path as_index_name(const std::filesystem::path& path) {
  const std::filesystem::path name = (path / "").lexically_normal().parent_path();
  if (name == "/") throw std::invalid_argument("not every file can be an index: name a folder");
  if (name.native().find(":/") != std::string::npos)
    throw std::invalid_argument("no folder on the way to an index may end in a colon");
  return name;
}

bool lies_in(const IndexFolders& folders, const std::filesystem::path& file) {
  return std::ranges::any_of(folders, [&](const std::filesystem::path& folder) {
    return (file.native() + '/').starts_with(folder.native() + '/');
  });
}

}  // namespace pagelend
