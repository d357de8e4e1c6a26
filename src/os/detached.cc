#include "os/detached.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

namespace pagelend {

pid_t start_detached(std::vector<std::string> arguments, char* const* environment, const Fd& input,
                     const Fd& output) {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> words(arguments.size() + 1);
  std::ranges::transform(arguments, words.begin(), [](std::string& word) { return word.data(); });
  // Before glibc 2.34, posix_spawn cannot close what it does not know of.
  if (const pid_t child = must(fork(), "cannot start a process"); child != 0) return child;

  constexpr int kFirstOther = STDERR_FILENO + 1;
  const int moved_output = fcntl(output.get(), F_DUPFD, kFirstOther);
  dup2(fcntl(input.get(), F_DUPFD, kFirstOther), STDIN_FILENO);
  dup2(moved_output, STDOUT_FILENO);
  dup2(moved_output, STDERR_FILENO);
  closefrom(kFirstOther);
  setsid();
  for (int number = 1; number < NSIG; ++number) (void)std::signal(number, SIG_DFL);
  if (chdir("/") == 0) execve(words[0], words.data(), environment);
  perror(words[0]);
  _exit(1);
}

}  // namespace pagelend
