#include "agent/attaching/launchers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "agent/base/system.h"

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

bool is_interpreter() {
  std::array<char, 4096> path{};
  if (failed(sys(SYS_readlink, "/proc/self/exe", path.data(), path.size() - 1))) return false;
  std::string_view name = path.data();
  name.remove_prefix(name.rfind('/') + 1);
  name.remove_suffix(name.size() - std::min(name.size(), name.find_first_of("0123456789")));
  constexpr std::array<std::string_view, 10> kNames{"python", "pypy", "perl",  "R",    "ruby",
                                                    "lua",    "php",  "tclsh", "gawk", "mawk"};
  return std::ranges::count(kNames, name) > 0;
}

}  // namespace pagelend::agent
