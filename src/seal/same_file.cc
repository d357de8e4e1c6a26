#include "seal/same_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "core/base/codec.h"
#include "os/text_file.h"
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

namespace {

/// Tells one mounting of a file system from the next that gets the device's number. Empty if
/// nothing does. Each has a folder in sysfs, whose inodes are never used again. A mount's own id
/// comes last, since it differs in each container.
std::string mounting_of(int file, const FileSystem& system, dev_t device) {
  const std::string number = fmt::format("{}:{}", major(device), minor(device));
  std::error_code no_disk;
  const std::string disk =
      std::filesystem::read_symlink("/sys/dev/block/" + number, no_disk).filename();
  for (const char* kind : {"fs/ext4", "fs/xfs", "fs/f2fs", "class/bdi"}) {
    // A disk has a folder in the last for as long as it exists.
    if (major(device) != 0 && kind == std::string_view("class/bdi")) break;
    struct stat folder{};
    if (stat(fmt::format("/sys/{}/{}", kind, no_disk ? number : disk).c_str(), &folder) == 0)
      return fmt::format("folder {}", folder.st_ino);
  }
  // Btrfs and ZFS make this of a volume's random id.
  if (struct statvfs facts{}; system.keeps_ctime() && fstatvfs(file, &facts) == 0)
    return fmt::format("volume {}", facts.f_fsid);
  constexpr unsigned kUniqueMountId = 0x4000;  // STATX_MNT_ID_UNIQUE, of Linux 6.8
  struct statx mount{};
  statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kUniqueMountId, &mount);
  return (mount.stx_mask & kUniqueMountId) != 0 ? fmt::format("mount {}", mount.stx_mnt_id) : "";
}

}  // namespace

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

bool is_sites_server(dev_t device, std::vector<std::string> servers) {
  std::ifstream table("/etc/fstab");
  for (std::string source, rest; table >> source && std::getline(table, rest);) {
    if (!source.starts_with('#')) servers.push_back(source);
  }
  const auto host_of = [](const std::string& source) {
    return source.substr(0, source.find(":/"));
  };
  const std::string host = host_of(source_of_mount(read_text_file("/proc/self/mountinfo"), device));
  return !host.empty() && std::ranges::count(servers, host, host_of) > 0;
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
  if (place.empty()) {
    place = mounting_of(file, system, status.st_dev);
    if (place.empty()) return std::nullopt;
    place +=
        fmt::format(" {} {}", status.st_dev, read_text_file("/proc/sys/kernel/random/boot_id"));
  }

  const FileIdentity identity = FileIdentity::of(status);
  std::vector<std::byte> facts;
  encode(std::array<std::string, 3>{"a settled index", place, handle}, facts);
  encode(std::bit_cast<std::array<uint64_t, 4>>(identity), facts);
  return sha256(facts);
}

}  // namespace pagelend
