#include <CLI/CLI.hpp>

#include "admin/client.h"
#include "cli/target.h"
#include "cluster/layout.h"
#include "config/config_file.h"
#include "files/mount/mount.h"
#include "files/mount/server.h"
#include "os/machine_memory.h"

namespace pagelend {
namespace {

constexpr Duration kAnswerTimeout = 10s;

struct Arguments {
  Target node;
  std::string source;
  std::string target;
  std::string run_dir;
  uid_t sealer = 0;
  dev_t device = 0;
  bool stands_by = false;
};

uid_t sealer_of(const Target& node) {
  if (!node.dir.empty()) return ClusterLayout::open(node.dir).config(node.node).sealer;
  if (!std::filesystem::exists(node.config_file)) return 0;
  return read_config_file(node.config_file, MachineMemory().read().total).sealer;
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "mount", "Show a folder of indexes, read-only, through the cluster's cache, until umount");
  arguments->node.add_options(command);
  command.add_option("SOURCE", arguments->source, "The folder. Its files need no seals")
      ->required();
  command.add_option("TARGET", arguments->target, "The folder to show it in")->required();
  command.callback([arguments] {
    const std::filesystem::path run_dir = arguments->node.run_dir();
    admin_call(run_dir, "status", Json::object(), kAnswerTimeout);
    mount::mount_folder({arguments->source, run_dir, sealer_of(arguments->node)},
                        arguments->target);
  });

  CLI::App& serve = *app.add_subcommand(mount::kServeCommand)->group("");
  serve.add_option("SOURCE", arguments->source)->required();
  serve.add_option("RUN_DIR", arguments->run_dir)->envname(kRunDirVariable)->required();
  serve.add_option("--sealer", arguments->sealer);
  serve.add_option("--device", arguments->device);
  serve.add_flag(mount::kStandByOption, arguments->stands_by);
  serve.callback([arguments] {
    mount::serve(Fd(STDIN_FILENO),
                 {arguments->source, arguments->run_dir, arguments->sealer, arguments->device},
                 arguments->stands_by);
  });
}

}  // namespace pagelend
