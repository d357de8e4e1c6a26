#include "files/mount/mount.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "abi/names.h"
#include "os/detached.h"

namespace pagelend::mount {
namespace {

namespace fs = std::filesystem;

fs::path real_folder(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::canonical(path, error);
  if (error) throw std::system_error(error, path.native());
  if (!fs::is_directory(real)) throw std::runtime_error(path.native() + " is not a folder");
  return real;
}

// Under root_squash only its readers may be able to follow the rest of the path. A link there makes
// their requests fail.
fs::path real_source(const fs::path& path) {
  const fs::path whole = fs::absolute(path);
  std::error_code error;
  fs::path known = whole;
  while (fs::canonical(known, error).empty() && error == std::errc::permission_denied)
    known = known.parent_path();
  if (known == whole) return real_folder(path);
  return (real_folder(known) / whole.lexically_relative(known) / "")
      .lexically_normal()
      .parent_path();
}

/// Its environment names its node, and nothing else.
void spawn_server(const Fd& connection, const Settings& settings) {
  const Fd nowhere(must(open("/dev/null", O_WRONLY | O_CLOEXEC), "cannot open /dev/null"));
  std::string node = fmt::format("{}={}", kRunDirVariable, settings.run_dir.native());
  const std::array<char*, 2> environment{node.data()};
  start_detached(serve_arguments(settings), environment.data(), connection, nowhere);
}

// It has no server yet.
dev_t device_of(const fs::path& mounted) {
  struct statx root{};
  must(statx(AT_FDCWD, mounted.c_str(), AT_STATX_DONT_SYNC, 0, &root), "cannot examine the mount");
  return makedev(root.stx_dev_major, root.stx_dev_minor);
}

// The kernel's 128 KiB keep only one request under way. No server can ask for more.
void widen_read_ahead(dev_t device) {
  std::ofstream(fmt::format("/sys/class/bdi/0:{}/read_ahead_kb", minor(device))) << 2048;
}

}  // namespace

std::vector<std::string> serve_arguments(const Settings& settings) {
  return {kServeCommand, settings.source, fmt::format("--sealer={}", settings.sealer),
          fmt::format("--device={}", settings.device)};
}

void mount_folder(Settings settings, const fs::path& target) {
  if (geteuid() != 0) throw std::runtime_error("only root can mount");
  const fs::path& from = settings.source = real_source(settings.source);
  const fs::path at = real_folder(target);
  if (const auto ends = std::ranges::mismatch(from, at);
      ends.in1 == from.end() || ends.in2 == at.end()) {
    throw std::runtime_error("neither of SOURCE and TARGET may lie within the other");
  }
  Fd connection(must(open("/dev/fuse", O_RDWR | O_CLOEXEC), "cannot open /dev/fuse"));
  const std::string options = fmt::format("fd={},rootmode={:o},user_id=0,group_id=0,allow_other",
                                          connection.get(), S_IFDIR);
  must(::mount(settings.run_dir.c_str(), at.c_str(), kType, MS_RDONLY | MS_NOSUID | MS_NODEV,
               options.c_str()),
       "cannot mount on {}", at.native());
  try {
    settings.device = device_of(at);
    spawn_server(std::exchange(connection, {}), settings);
    struct statfs answer{};
    must(statfs(at.c_str(), &answer), "the mount's server has failed");
    widen_read_ahead(settings.device);
  } catch (const std::system_error&) {
    umount2(at.c_str(), MNT_DETACH);
    throw;
  }
}

}  // namespace pagelend::mount
