#include "cli/monitor_options.h"
#include "os/fd.h"

namespace pagelend {

void add_monitor_command(CLI::App& app) {
  CLI::App& monitor =
      *app.add_subcommand("monitor", "Serve the live page at / and Prometheus metrics at /metrics");
  const auto options = std::make_shared<MonitorOptions>();
  options->add_options(monitor);
  monitor.callback([options] {
    const std::string program =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("pagelend-monitor");
    must(execl(program.c_str(), program.c_str(), "--dir", options->cluster.dir.c_str(), "--config",
               options->cluster.config_file.c_str(), "--address", options->address.c_str(),
               "--port", std::to_string(options->port).c_str(), nullptr),
         "cannot run {}", program);
  });
}

}  // namespace pagelend
