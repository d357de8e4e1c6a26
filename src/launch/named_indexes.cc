#include "launch/named_indexes.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "abi/names.h"
#include "abi/seal_suffix.h"
#include "seal/seal.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

/// Each may take a round trip to a server before the job starts.
constexpr size_t kMostFiles = 10'000;

std::optional<Seal> seal_of(int file, uid_t sealer) try {
  return Seal(file, {.user = geteuid(), .sealer = sealer});
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void check_file(const fs::path& path, const Version& version, uid_t sealer) {
  constexpr const char* kChanged = "that file has changed since the job started";
  struct stat status{};
  const Fd place = find_regular_file(path, status);
  if (!place) throw std::runtime_error(kChanged);
  // One that the user may not read is judged by its status alone.
  const Fd file(open(name_in_proc(place.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno != EACCES) must(-1, "that file cannot be opened");
  if (std::optional<Seal> seal = file ? seal_of(file.get(), sealer) : std::nullopt) {
    seal->fall_back_on(file.get());
    if (!seal->matches_content()) throw std::runtime_error("that file differs from its seal");
  }
  if (!still_has(file ? file.get() : place.get(), version)) throw std::runtime_error(kChanged);
}

}  // namespace

// The site's folders are not looked at, so a server that hangs stops only the jobs that need it.
IndexFolders name_indexes(const std::vector<std::string>& users, const IndexFolders& sites) {
  IndexFolders own;
  std::set<std::string> names(sites.begin(), sites.end());
  for (const std::string& name : users) {
    try {
      std::error_code error;
      const std::filesystem::path real = std::filesystem::canonical(name, error);
      if (error) throw std::invalid_argument(error.message());
      names.insert(own.emplace_back(as_index_name(real)));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("--index {:?}: {}", name, error.what()));
    }
  }
  if (names.empty()) return own;
  const char* inherited = std::getenv(kIndexesVariable);
  if (inherited != nullptr && *inherited == '/') names.insert(inherited);
  const std::string list = fmt::to_string(fmt::join(names, ":"));
  if (list.size() > kMaxIndexesBytes)
    throw std::invalid_argument("the paths of the indexes take over 16 KiB: name their folders");
  setenv(kIndexesVariable, list.c_str(), 1);
  return own;
}

NamedFiles::NamedFiles(const IndexFolders& names) {
  try {
    for (const fs::path& name : names) {
      add(name);
      if (!fs::is_directory(name)) continue;
      for (const auto& entry :
           fs::recursive_directory_iterator(name, fs::directory_options::skip_permission_denied))
        add(entry.path());
    }
  } catch (const std::runtime_error& error) {
    why_unknown_ = fmt::format(
        "it can read its indexes past the agent, and they cannot be checked: {}", error.what());
  }
  std::this_thread::sleep_for(to_settle_);
}

void NamedFiles::add(const fs::path& path) {
  struct stat status{};
  const Fd file = find_regular_file(path, status);
  if (!file || status.st_size == 0 || path.native().ends_with(kSealSuffix)) return;
  if (versions_.size() == kMostFiles)
    throw std::runtime_error("over 10,000 files are named, so name only those that it reads");
  const Version& version =
      versions_.emplace_back(path, Version::of(fresh_status(file.get()))).second;
  if (to_settle_ < version.file.tick())
    to_settle_ = std::max(to_settle_, time_to_settle(FileSystem(file.get()), version));
}

std::string NamedFiles::check(uid_t sealer) const {
  for (const auto& [path, version] : versions_) {
    try {
      check_file(path, version, sealer);
    } catch (const std::runtime_error& error) {
      return fmt::format("it could read {} past the agent, and {}", path.native(), error.what());
    }
  }
  return why_unknown_;
}

}  // namespace pagelend
