#include "files/mount/working_folder.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <cstring>

#include "os/fd.h"
#include "seal/same_file.h"

namespace pagelend::mount {

// The path comes first, since opening a folder of another file system may wait for its server.
std::optional<NodeId> working_folder_of(uint32_t thread, dev_t mount, std::string_view name) {
  const std::string link = fmt::format("/proc/{}/cwd", thread);
  std::error_code error;
  const std::string path = std::filesystem::read_symlink(link, error);
  if (path.find(fmt::format("/{}", name)) == std::string::npos &&
      error != std::errc::filename_too_long) {
    return std::nullopt;
  }
  const Fd folder(open(link.c_str(), O_PATH | O_CLOEXEC));
  struct statx status{};
  if (statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != mount) {
    return std::nullopt;
  }
  // A handle of FUSE begins with the inode's two halves, the higher one first.
  std::array<uint32_t, 2> halves{};
  const std::string handle = handle_of(folder.get());
  if (handle.size() < sizeof halves) return std::nullopt;
  std::memcpy(halves.data(), handle.data(), sizeof halves);
  return NodeId{halves[0]} << 32U | halves[1];
}

}  // namespace pagelend::mount
