#include <CLI/CLI.hpp>
#include <filesystem>

#include "os/fd.h"

namespace pagelend {

void add_monitor_command(CLI::App& app) {
  CLI::App* monitor = app.add_subcommand("monitor", "Serve the live page and Prometheus metrics");
  monitor->set_help_flag();
  monitor->prefix_command();
  monitor->callback([monitor] {
    std::string program =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("pagelend-monitor");
    std::vector<std::string> words = monitor->remaining();
    std::vector<char*> arguments{program.data()};
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    must(execv(program.c_str(), arguments.data()), "cannot run {}", program);
  });
}

}  // namespace pagelend
