#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <sstream>

#include "ahead/lines/job_code.h"
#include "cli/options.h"
#include "cli/rules.h"
#include "config/programs_file.h"
#include "heap/options/code_file.h"
#include "launch/settings.h"
#include "os/program_output.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using pager::CodeFile;

Fd open_file(const std::string& path) {
  return Fd(must(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), "cannot read {}", path));
}

// A bare name is sought as a shell would, and then in the working folder.
std::string find_program(const std::string& name) {
  std::istringstream folders(name.find('/') == std::string::npos ? variable("PATH") : "");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (const fs::path path = fs::path(folder) / name; access(path.c_str(), X_OK) == 0) return path;
  }
  return name;
}

void add_file(std::vector<CodeFile>& build, const std::string& path) {
  const Fd file = open_file(path);
  const CodeFile code(fs::canonical(path), file);
  if (!code.is_elf) {
    throw std::invalid_argument(fmt::format(
        "{} is no compiled program or library. For a script, name the program that does its work, "
        "such as kraken2's classify: a job's report gives the whole command",
        path));
  }
  if (std::ranges::count(build, code.path, &CodeFile::path) == 0) build.push_back(code);
}

// Without it the build would be called listed, and get no lines.
void demand_library(const std::vector<CodeFile>& build, const std::string& name) {
  const auto is_it = [&](const CodeFile& file) {
    return file.library_name == name || fs::path(file.path).filename() == fs::path(name).filename();
  };
  if (std::ranges::any_of(build, is_it)) return;
  throw std::runtime_error(fmt::format(
      "{} needs {}, which is not found here. Set LD_LIBRARY_PATH as its jobs do, or add the "
      "library's path to this command",
      build.front().path, name));
}

// A line of ldd is "NAME => PATH (ADDRESS)", or "PATH (ADDRESS)" for a preload and the loader.
void add_libraries(std::vector<CodeFile>& build) {
  std::istringstream lines(output_of({"ldd", build.front().path.c_str()}).text);
  for (std::string line; std::getline(lines, line);) {
    const size_t arrow = line.find(" => ");
    if (line.ends_with(" => not found")) demand_library(build, line.substr(1, arrow - 1));
    const size_t start = arrow == std::string::npos ? 1 : arrow + 4;
    const size_t end = line.rfind(" (0x");
    const std::string path = end == std::string::npos ? "" : line.substr(start, end - start);
    if (path.find('/') != std::string::npos && !pager::is_agent(path)) add_file(build, path);
  }
}

// A library that is named is listed even if it is the system's, so that lines may change it.
void allow_lines(const std::vector<std::string>& words, const fs::path& list) {
  std::vector<CodeFile> build;
  add_file(build, find_program(words.front()));
  for (const std::string& library : std::span(words).subspan(1)) add_file(build, library);
  const size_t named = build.size();
  add_libraries(build);
  std::vector<ListedFile> files;
  for (size_t at = 0; at < build.size(); ++at) {
    if (at >= named && !needs_digest(build[at], build)) continue;
    files.push_back({build[at].path, pager::digest_of(open_file(build[at].path))});
    if (files.back().digest.empty())
      throw std::runtime_error(build[at].path + " cannot be read, or has more than 256 MiB");
  }
  const bool is_new = list_build(list, files);
  for (const auto& [path, digest] : files) fmt::print("{}  {}\n", digest, path);
  fmt::print("{} in {}.\n", is_new ? "Listed" : "Already listed", list.native());
}

}  // namespace

void add_allow_lines_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "allow-lines",
      "List a build of a program as one that never reads its code, to give it lines");
  const auto words = add_words_option(
      command, "FILE",
      "The executable, and then any libraries that it loads by itself or waits in");
  const CLI::Option* for_site =
      command.add_flag("--site")->description("List it for all users, in the site's configuration");
  const auto config_file = std::make_shared<std::string>();
  add_config_option(command, *config_file);
  command.footer(
      "It adds the digests of the program and of the libraries that it would load here to\n"
      "~/.config/pagelend/programs.toml. Lines change a few of a program's instructions in "
      "memory,\n"
      "so one that reads or copies its own code would go wrong, as would one that jumps into the\n"
      "middle of an instruction or hides system calls. kraken2, bwa and minimap2 do none of that.\n"
      "Run it again after the program has been rebuilt.");
  command.callback([=] {
    if (*for_site) {
      open_file(*config_file);  // A site's configuration is never begun here.
      return allow_lines(words(), *config_file);
    }
    const fs::path file = users_programs_file();
    create_directories(file.parent_path());
    allow_lines(words(), file);
  });
}

}  // namespace pagelend
