// slurm-task: stands for the first word of a task, and runs the whole under `pagelend run`. It is
// no script, since a shell would drop or add variables.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <string>
#include <vector>

#include "agent/protocol.h"
#include "slurm/command.h"

namespace {

// Unlike a shell, Slurm runs a program in the working directory if PATH has none of that name.
std::string as_slurm_finds(const std::string& name) {
  if (name.find('/') != std::string::npos || access(name.c_str(), X_OK) != 0) return name;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (access((std::filesystem::path(folder) / name).c_str(), X_OK) == 0) return name;
  }
  return "./" + name;
}

}  // namespace

int main(int argc, char** argv) {
  const char* command = std::getenv(pagelend::slurm::kCommandVariable);
  if (command == nullptr) {
    (void)std::fputs("pagelend: only Slurm's plugin starts this program\n", stderr);
    return pagelend::job::kFailureStatus;
  }
  const std::string first = as_slurm_finds(command);
  unsetenv(pagelend::slurm::kCommandVariable);
  const auto program = std::filesystem::path(argv[0]).replace_filename(PAGELEND_PROGRAM);
  std::vector<const char*> words{"pagelend", "run", "--or-unpaged", "--", first.c_str()};
  words.insert(words.end(), argv + 1, argv + argc + 1);
  execv(program.c_str(), const_cast<char**>(words.data()));
  std::perror(program.c_str());
  return pagelend::job::kFailureStatus;
}
