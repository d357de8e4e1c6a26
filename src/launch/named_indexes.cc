#include "launch/named_indexes.h"

#include <fmt/format.h>

#include <set>

#include "abi/names.h"
#include "seal/index_folders.h"

namespace pagelend {

// The site's folders are not looked at, so a server that hangs stops only the jobs that need it.
void name_indexes(const std::vector<std::string>& users,
                  const std::vector<std::filesystem::path>& sites) {
  std::set<std::string> names(sites.begin(), sites.end());
  for (const std::string& name : users) {
    try {
      std::error_code error;
      const std::filesystem::path real = std::filesystem::canonical(name, error);
      if (error) throw std::invalid_argument(error.message());
      names.insert(as_index_name(real));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("--index {:?}: {}", name, error.what()));
    }
  }
  if (names.empty()) return;
  const char* inherited = std::getenv(kIndexesVariable);
  if (inherited != nullptr && *inherited == '/') names.insert(inherited);
  const std::string list = fmt::to_string(fmt::join(names, ":"));
  if (list.size() > kMaxIndexesBytes)
    throw std::invalid_argument("the paths of the indexes take over 16 KiB: name their folders");
  setenv(kIndexesVariable, list.c_str(), 1);
}

}  // namespace pagelend
