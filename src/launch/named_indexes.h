#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "seal/index_folders.h"
#include "seal/version.h"

namespace pagelend {

/// Tells the job's agents which files are indexes without a seal: those that the user has named,
/// and those in the site's folders. Gives the user's. Throws if one cannot be named.
IndexFolders name_indexes(const std::vector<std::string>& users, const IndexFolders& sites);

/// The files that the user has named, as they are before the job starts. Nothing shows what a
/// process reads past the hooks, so a job that has had one is right only if all of them are.
class NamedFiles {
 public:
  explicit NamedFiles(const IndexFolders& names);

  bool empty() const { return versions_.empty() && why_unknown_.empty(); }
  /// A clause about the job if they cannot be checked, and otherwise empty.
  const std::string& why_unknown() const { return why_unknown_; }
  /// The same, or about a file that has changed or differs from its seal. It reads all sealed ones.
  std::string check(uid_t sealer) const;

 private:
  void add(const std::filesystem::path& path);

  std::vector<std::pair<std::filesystem::path, Version>> versions_;
  std::chrono::nanoseconds to_settle_{};
  std::string why_unknown_;
};

}  // namespace pagelend
