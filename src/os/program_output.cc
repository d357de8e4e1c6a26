#include "os/program_output.h"

#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "os/socket_pair.h"

namespace pagelend {

ProgramOutput output_of(std::vector<const char*> words) {
  auto [ours, theirs] = make_socket_pair(SOCK_STREAM);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, theirs.get(), output);
  words.push_back(nullptr);
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, words[0], &actions, nullptr, const_cast<char**>(words.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return {.text = fmt::format("cannot run {}: {}", words[0], std::strerror(error))};
  theirs = Fd();
  std::string text;
  std::array<char, 4096> part{};
  for (ssize_t bytes = 0; (bytes = read(ours.get(), part.data(), part.size())) > 0;)
    text.append(part.data(), bytes);
  if (text.ends_with('\n')) text.pop_back();
  int status = -1;
  waitpid(child, &status, 0);
  return {status != 0, text};
}

}  // namespace pagelend
