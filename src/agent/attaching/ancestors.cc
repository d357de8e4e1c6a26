#include "agent/attaching/ancestors.h"

#include <sys/stat.h>

#include <array>
#include <charconv>
#include <cstring>

#include "agent/base/proc_file.h"
#include "agent/base/say.h"

namespace pagelend::agent {
namespace {

constexpr int kMaxGenerations = 64;

using Text = std::array<char, 256>;

Text path_in(long process, const char* name) {
  Text path{"/proc/"};
  stpcpy(std::to_chars(path.data() + std::strlen(path.data()), &path.back(), process).ptr, name);
  return path;
}

// Unlike a look at the file, this waits for no server. Another user's is empty.
Text errors_of(long process) {
  Text name{};
  sys(SYS_readlink, path_in(process, "/fd/2").data(), name.data(), name.size() - 1);
  return name;
}

// The name comes first. Root can look into Slurm's process, which is still none of the script's.
long parent_of(long process) {
  constexpr std::string_view kParent = "PPid:\t";
  long parent = 0;
  for_each_line(path_in(process, "/status").data(), [&](std::string_view line) {
    if (line.starts_with(kParent))
      std::from_chars(line.begin() + kParent.size(), line.end(), parent);
    return parent == 0 && line != "Name:\tslurmstepd";
  });
  return parent;
}

// It is no device, and one of this user's processes above this one has another. What a queue has
// opened for a script is no program's result.
bool has_redirected_errors() {
  struct stat file{};
  if (failed(sys(SYS_fstat, 2, &file)) || S_ISCHR(file.st_mode)) return false;
  const Text own = errors_of(sys(SYS_getpid));
  long ancestor = sys(SYS_getppid);
  for (int left = kMaxGenerations; left > 0; --left) {
    const Text theirs = errors_of(ancestor);
    ancestor = parent_of(ancestor);
    if (ancestor == 0 || theirs[0] == '\0') return false;
    if (theirs != own) return true;
  }
  return false;
}

}  // namespace

// A terminal can be set to stop a writer in the background, unless that has blocked the signal.
void say_to_user(std::initializer_list<const char*> parts) {
  if (!has_redirected_errors()) return say(parts);
  const long terminal = sys(SYS_open, "/dev/tty", O_WRONLY | O_NONBLOCK | O_CLOEXEC);
  if (failed(terminal)) return;
  constexpr uint64_t kStop = uint64_t{1} << (SIGTTOU - 1U);
  uint64_t before = 0;
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &kStop, &before, sizeof before);
  say(parts, terminal);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &before, nullptr, sizeof before);
  sys(SYS_close, terminal);
}

}  // namespace pagelend::agent
