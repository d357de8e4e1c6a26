#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace pagelend {

/// Tells the job's agents which files are indexes without a seal: those that the user has named,
/// and those in the site's folders. Throws if one cannot be named.
void name_indexes(const std::vector<std::string>& users,
                  const std::vector<std::filesystem::path>& sites);

}  // namespace pagelend
