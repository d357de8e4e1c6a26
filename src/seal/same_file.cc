#include "seal/same_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <sstream>

#include "config/text_file.h"
#include "core/base/codec.h"
#include "seal/file_system.h"

namespace pagelend {

std::string handle_of(int file) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* handle = reinterpret_cast<file_handle*>(room.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (name_to_handle_at(file, "", handle, &mount, AT_EMPTY_PATH) != 0) return {};
  return {&room[sizeof(file_handle)], handle->handle_bytes};
}

std::string source_of_mount(const std::string& mountinfo, dev_t device) {
  const std::string wanted = fmt::format("{}:{}", major(device), minor(device));
  std::istringstream lines(mountinfo);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string word;
    if (words >> word >> word >> word; word != wanted) continue;
    while (words >> word && word != "-") {
    }
    std::string source;
    words >> word >> source;
    return word.starts_with("nfs") ? source.substr(0, source.find(":/")) : source;
  }
  return {};
}

std::optional<Sha256> fingerprint_of_identity(int file, const struct stat& status,
                                              const std::filesystem::path& path) {
  const FileSystem system(file);
  if (!system.keeps_ctime() && !shows_own_ctime(status)) return std::nullopt;
  // FUSE may make up handles and inodes' numbers as it goes.
  const std::string handle = system.is_unknown() ? path.filename().string() : handle_of(file);
  std::string place;
  if (system.is_file_server() && !handle.empty())
    place = source_of_mount(read_text_file("/proc/self/mountinfo"), status.st_dev);
  if (place.empty())
    place = read_text_file("/proc/sys/kernel/random/boot_id") + std::to_string(status.st_dev);

  const FileIdentity identity = FileIdentity::of(status);
  std::vector<std::byte> facts;
  encode(std::array<std::string, 3>{"a named index", place, handle}, facts);
  encode(std::bit_cast<std::array<uint64_t, 4>>(identity), facts);
  return sha256(facts);
}

}  // namespace pagelend
