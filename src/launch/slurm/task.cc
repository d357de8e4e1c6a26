// slurm-task: stands before a task's words, or for the first, and runs the whole under `pagelend
// run`. It is no script, since a shell would drop or add variables.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <string>
#include <vector>

#include "abi/protocol.h"
#include "abi/slurm_command.h"

namespace {

// Unlike a shell, Slurm searches PATH for any relative name without a leading dot, and then the
// working directory. The program gets the path that was found as its name.
std::string as_slurm_finds(const std::string& name) {
  std::error_code ignored;
  if (name.starts_with('/')) return name;
  if (name.starts_with('.')) return std::filesystem::current_path(ignored) / name;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const std::filesystem::path found = std::filesystem::path(folder) / name;
    if (!folder.empty() && is_regular_file(found, ignored) && access(found.c_str(), X_OK) == 0)
      return found;
  }
  return name.find('/') == std::string::npos && access(name.c_str(), X_OK) == 0 ? "./" + name
                                                                                : name;
}

}  // namespace

int main(int argc, char** argv) {
  const char* command = std::getenv(pagelend::slurm::kCommandVariable);
  char** rest = argv + 1;
  if (command == nullptr && argc > 1) command = *rest++;
  if (command == nullptr) {
    (void)std::fputs("pagelend: only Slurm's plugin starts this program\n", stderr);
    return pagelend::job::kFailureStatus;
  }
  const std::string first = as_slurm_finds(command);
  unsetenv(pagelend::slurm::kCommandVariable);
  const auto program = std::filesystem::path(argv[0]).replace_filename(PAGELEND_PROGRAM);
  std::vector<const char*> words{"pagelend",     "run", "--or-unpaged",
                                 "--slurm-task", "--",  first.c_str()};
  words.insert(words.end(), rest, argv + argc + 1);
  execv(program.c_str(), const_cast<char**>(words.data()));
  std::perror(program.c_str());
  return pagelend::job::kFailureStatus;
}
