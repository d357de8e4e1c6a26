#include "launch/inheritance.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "os/fd.h"

namespace pagelend {
namespace {

bool has_record_lock(int fd) {
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", fd));
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("lock:") && line.find(" POSIX ") != std::string::npos) return true;
  }
  return false;
}

}  // namespace

// A record lock is not inherited, so we keep it for the command. Closing any descriptor of its file
// would release it. A mere path holds nobody up, and may be our way to another job's node.
void let_go_of_commands_descriptors() {
  using File = std::pair<dev_t, ino_t>;
  std::map<int, File> inherited;
  std::set<File> locked;
  std::error_code unknown;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", unknown)) {
    const int fd = std::stoi(entry.path().filename());
    struct stat status{};
    if (fcntl(fd, F_GETFD) != 0 || (fcntl(fd, F_GETFL) & O_PATH) != 0 || fstat(fd, &status) != 0)
      continue;
    inherited[fd] = {status.st_dev, status.st_ino};
    if (has_record_lock(fd)) locked.insert(inherited[fd]);
  }
  const Fd nothing(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const auto& [fd, file] : inherited) {
    if (fd == STDERR_FILENO || locked.contains(file)) continue;
    fd < STDERR_FILENO ? dup2(nothing.get(), fd) : close(fd);
  }
}

}  // namespace pagelend
