#include <spdlog/spdlog.h>

#include "cli/options.h"
#include "config/config_file.h"
#include "config/resolve.h"
#include "node/daemon.h"
#include "os/machine_memory.h"

namespace pagelend {
namespace {

struct Arguments {
  std::string config_file;
  std::string key_file;
  std::string state_dir;
  std::string host;
};

void serve(const Arguments& arguments) {
  Config config = read_config_file(arguments.config_file, MachineMemory().read().total);
  if (!arguments.key_file.empty()) config.key_file = arguments.key_file;
  config.state_dir = arguments.state_dir;
  const std::vector<std::string> unknown = resolve_hosts(config, arguments.host);
  config.self = find_self(config, arguments.host);
  if (!unknown.empty()) {
    spdlog::warn("hosts with no address: {}, such as {}", unknown.size(), unknown.front());
  }
  serve_site_node(config);
}

}  // namespace

void add_node_command(CLI::App& app) {
  CLI::App& node = *app.add_subcommand("node", "Be this machine's node, until SIGTERM or SIGINT");
  const auto arguments = std::make_shared<Arguments>();
  add_config_option(node, arguments->config_file);
  node.add_option("--key", arguments->key_file, "Read the key from here, not from key_file")
      ->type_name("FILE");
  node.add_option("--state", arguments->state_dir,
                  "Note the volumes' last commits here, off the store's disk, not in run_dir")
      ->type_name("DIR");
  add_host_option(node, arguments->host);
  node.callback([arguments] { serve(*arguments); });
}

}  // namespace pagelend
