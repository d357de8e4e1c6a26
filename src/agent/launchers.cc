#include "agent/launchers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "agent/system.h"

namespace pagelend::agent {

bool is_launcher() {
  struct stat self = {};
  if (failed(sys(SYS_stat, "/proc/self/exe", &self))) return false;
  const auto is_self = [&](const char* path) {
    struct stat other = {};
    return *path == '/' && !failed(sys(SYS_stat, path, &other)) && other.st_dev == self.st_dev &&
           other.st_ino == self.st_ino;
  };
  constexpr std::array kWrappers{"/usr/bin/env",   "/usr/bin/make",    "/usr/bin/nice",
                                 "/usr/bin/nohup", "/usr/bin/timeout", "/usr/bin/time",
                                 "/usr/bin/xargs"};
  if (std::ranges::any_of(kWrappers, is_self)) return true;

  std::array<char, 4096> shells{};
  const long file = sys(SYS_open, "/etc/shells", O_RDONLY | O_CLOEXEC);
  sys(SYS_read, file, shells.data(), shells.size() - 1);
  sys(SYS_close, file);
  std::ranges::replace(shells, '\n', '\0');
  for (const char* line = shells.begin(); line != shells.end();
       line = std::find(line, shells.cend(), '\0') + 1) {
    if (is_self(line)) return true;
  }
  return false;
}

}  // namespace pagelend::agent
